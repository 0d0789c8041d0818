# Benchmarks of shard ownership and of a fleet

## Problem

Users wait for a shard to be served, and no benchmark measured that. `forlane` runs thousands of workers in a few JVMs, so it cannot kill or
silence one. Its deploy uses instance ids, and it stops the clock at the grant, before any warm-up. Nothing measured routers or idle namespaces.

## Decision

`bench ownership` runs each worker as a process. `fleet` is only a workload of the existing generator, with new fields. Both use the existing cluster
harness, history format, checker and report, and share the routers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a shard served? | When its owner has warmed up and then read the checkpoint. The history has that read anyway, and the checker verifies it. | At the grant, which hides the warm-up. At the end of the warm-up, which would make a standby's catching up free. |
| Where does an open grant's record end? | At the time of recording, or at its deadline if that is earlier | At the deadline, as in `forlane`. Once proof of exit moves a dead worker's shards at once, that record would overlap its successor's. |
| When does a failed worker stop serving? | At the signal, by the benchmark's clock | At its own last record, which is up to a second too early for a killed worker and up to a TTL too late for a silent one |
| Which loads? | Zipf 0.55: the busiest shard is 0.72 of a share. Balancing counts then gives 1.55 to 1.91. | The 0.99 of the keys makes one shard about ten shares, and 0.7 makes it two. No assignment could reach 1.15. |
| Which workers fail? | 5%, all in one zone | Any 5%: about 4% of their shards would lose their standby too, and the p99 would be the warm-up whatever the system does. |
| What do routers record? | About 16 routers per shard, as leader queries that the checker verifies | Every router and change: 330 million records for the first tables of `fleet` alone |
| Where do routers run? | In processes of their own | In the generators, whose collections would copy the routers' tables |
| How is a node made sick? | SIGSTOP and SIGCONT, so that it runs 2 ms of every 62 | A cgroup or `tc`, which need privileges that CI may lack. A slow link is therefore not covered. |

One class, `ShardApplication`, is the application for the Java client, for `shards join` and for Helix. It already separates `prepare` and `discard` from
`acquire` and `release`, because Helix's standbys need that. Each worker knows its zone and version.

## Costs

- A supervised command and a Helix participant have no deadline. Their grants are recorded as ending where a long pause begins, so for them only the fence is checked after a pause.
- Percentiles are over all interruptions of a phase. Planned moves after a failure lower its median; see [the baseline](../experiments/ownership-baseline.md).
- The hundred workers share a machine. Starting ten JVMs in each deploy step uses about half of their cores.
- With more than 2,000 grants in a generator's loop, their records are extended less often than every second. That weakens the check only if the generator is killed.
- Delays need one clock, so one machine runs all routers of `fleet`.

## What went wrong

- **A pause counted only if it exceeded the TTL.** With a TTL of 5 s the shards moved after 3.4 s, because the last renewal precedes the pause. The worker resumed
  after less than 5 s, and the checker reported 25 overlaps that were the benchmark's own. The threshold is now half the TTL.
- **A phase settled when no grant had occurred.** Helix then seemed to ignore a scale-out: it begins with warm-ups, which grant nothing. Warm-ups now count. A quiet time of 3 s was
  also too short for 0.3.0, whose start then ended at a load ratio of 5.69, before its balancing began.
- **Routers ran on ZGC, with two loops per process,** to avoid pauses. The client copies its whole table for each change, and the router p99 of a scale-out was 809 ms, and that of a deploy
  5,951 ms. With the parallel collector and four loops they were 30 and 70 ms. The two changes were not measured separately, and the slow deploy also had 1.78 moves per shard.
- **A Helix router seemed never to learn of some grants.** Its table has names and no tokens, so it need not change when a shard leaves a worker and returns. Such a router now counts as current.
- **The generator extended every grant's record each second, and removed grants from a list by search.** That suits 4,000 shards and not 500,000; `OwnershipTable` bounds both. This was found by reading.
