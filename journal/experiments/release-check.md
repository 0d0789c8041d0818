# The check before release 0.4.0

Every run was on one machine that other work kept busy, with load averages of up to 72 on 32 cores.

## Reproductions of earlier bugs

Independent testers (models) had written 158 scripts, each of which shows one bug of 0.2.0 or 0.3.0 on real processes. They are not in this repository. All ran once at ceb6c6fe,
three at a time on 4 cores, beside builds and tests. 150 passed.

| Script's subject | Result | Cause | Second run |
|---|---|---|---|
| Three nodes stop in turn, and the first two start | They wait for the third | A [stated limit](../bugs/sequential-stop.md), as in 0.3.0 | |
| Two scripts that mix this release with 0.1.0 | The connection is refused | [One release of version skew](../decisions/version-skew.md) | |
| Two scripts that take an etcd lock after a replacement | No second grant | They state no [lock wait](../decisions/stated-lock-wait.md). | With `--lock-wait`: the second holder came after 41 s with a TTL of 30 s, after 223 s with 200 s, and with 600 s not in the 330 s that the script ran. |
| A failover with 4,000 routers; limit 1 s | 2,789 ms, no shard lost | Too few cores | Alone: 485 ms |
| Large events for 5,000 watchers; limit 500 ms for other namespaces | 625 ms, no view change | Too few cores | Alone: 177 ms |
| etcd locks while a backup is cut off | The script's final read got `no leader` | Not found, as its node logs were not kept. A stall of one of the two remaining members would explain it. | Three more runs: no lock lost |

`check-promises --seed 4001` at e610ba39 passed its 64 checks, with 87,565 cases of `durability` and 7,504 of `one-shard-owner`.

## A rolling upgrade under the clients of 0.3.0

Four nodes of af4a3cea ran with TLS. 18 workers with a TTL of 5 s, on the Java client of 0.3.0, held sets of 4,096, 300 and 36 shards, with weights, instance ids and a maximum. Twelve threads sent fenced puts
and read each one back. The nodes restarted as b00fd88b, one at a time, and the load continued for 45 s after the last, when all groups had feature level 4.

| Shards with another owner or token | Sessions lost | Acknowledged puts | Failed calls | Stale reads | Missing keys |
|---|---|---|---|---|---|
| 0 of 4,432 | 0 | 46,511 | 0 | 0 | 0 |

As a control, a further worker then joined, and 215 shards moved without an overlap. The backups that 0.3.0 had taken under that load restored with the same numbers of keys and bytes.
`ReleaseFixtureTest`, `ReleaseReplayTest` and `ReleaseUpgradeTest`, which cover the data and backups of all three earlier releases, passed too.

## As a new user

The demo passed from a fresh clone, and the tutorial's commands did what it says. Two things were wrong:

- **The archive's agent could not start.** `bin/release` listed the files of JVM options by name, and the agent's was missing. No test starts an archive, and the demo starts its agent without the launcher.
  The script now copies all of them, and starts each kind of command from the staged archive. From that archive, three nodes with TLS, an agent and two workers ran, and a killed worker's shards had moved after 2 s, at a TTL of 60 s.
- `status` directly after `dev &` advised to run `init`. The tutorial now says to wait.

## On the final code

At 1316f24b, while the host took 11 to 22% of the CPU time in two samples:

| Run | Result |
|---|---|
| `check-promises --seed 4002` | All 64 checks passed, with 51,271 cases of `durability`. |
| The rolling upgrade | 0 of 4,432 shards moved. None of 24,558 puts was lost, and no call failed. |
| The archive with TLS, an agent and two workers, and its demo | Passed |
| Ten scripts near the latest changes | Passed |
| A node that is paused repeatedly; a node behind a slow link | **Both missed their latency limits,** with a p99 of 301 and 351 ms. Before the fault it was already 355 and 543 ms. The primaries left the node, no call failed, and no grant was lost. |

Those last two scripts had passed at ceb6c6fe, and their latency is not confirmed for this release. At e610ba39 they ran together on 4 cores, where calls failed before any fault, and one of them lost 2 grants.
A third script of that run, with a starved primary, had 37 failed calls during its start, and passed alone. Its slowest call in each 4 s then took about 400 ms instead of 20, which I took for a regression.
But ceb6c6fe showed the same a minute later, so the cause was the machine.
