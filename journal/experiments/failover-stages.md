# Where the time of a failover goes

The targets on `forlane-third` are a p99 of 100 ms after a kill, 200 ms after a pause or partition, and 25 ms for namespaces that lost only a backup.
**All three are missed, and no gain over 0.3.0 is established.**

## Method

All runs had an idle VM with 32 AMD EPYC cores, `--stages` and a warm-up of 30 s. A throwaway patch logged each call over 25 ms with its attempts, the delay that the
node reported and whether it had waited for a handshake. A script sampled the run and wait time of every thread. Four shared cores gave only counts of CPU work: their steady read p50 was 13-26 ms.

## Before the changes

One run with a kill, a pause and a partition, each 2 s after the cluster was healthy again. Times are in ms.

| Stage | Kill | Pause | Partition |
|---|---|---|---|
| Detection | About 100: the process's exit | 113-149 | 134 on one node; the view changes began at 363 |
| The stall that the probes tolerated | | 70-114 | 51-129, on the first nodes |
| View change, median | 26 | 48 | 198, mostly on the node that had just restarted |
| Until few calls are slow | About 250 more | About 150 more | Seconds |
| Handshakes in the first second | 0 | 147 | 1,409, 83% with the restarted node |
| Cores of the nodes' compilers; cores for which their loops waited | 3.0; 2.1 | 3.1; 1.7 | 1.7; 1.5 |
| Failover p99; backup only | 156; 97 | 183; 61 | 931; 179 |

- **Detection is the largest stage.** The probe's tolerance followed a peak with a half-life of 30 s, so the delays of one fault slowed the detection of the next.
- **Namespaces with only a backup suffer from the survivors' backlog,** not from the lost backup. Of 4,117 slow calls after the pause, 259 began in the first 100 ms, and 2,647
  between 200 and 500 ms, after the view changes. Their median was 43 ms, of which the nodes reported 31. The loops are 60-80% busy in the steady state.
- **View changes need one round.** The 100 view numbers for 60 groups were not repeated rounds: the kill raised them by 58 for 59 primaries. The count of an episode includes the balancer's transfers
  until the end of its recovery, and skipped members.

## Roofline

A p99 of 100 ms over 5 s allows 150 ms for the outage and its backlog. Detection cannot be much below 60 ms while the collector pauses for up to 25 ms. A view change has five
messages and three syncs in sequence, and the first answer two more messages: about 5 ms on idle loops, and 26 ms on these. That leaves about 60 ms for the backlog, which is 900 calls and
about 3,300 reopened streams, on four nodes that have just received a quarter more load. The request path must become cheaper for that. The 25 ms are barely above the steady p99 of 9-20 ms.

## Changes

| Change | Its effect by itself |
|---|---|
| A probe tolerates only the delays of the last seconds (a half-life of 4 s) | Simulator: 15 s after pauses of 150 ms on all nodes, the tolerance is 30 ms. By arithmetic it was over 300 ms. |
| A link with continuous traffic is polled every 12.5 ms, and the timer fires at the probe's deadline | By arithmetic, 19 ms on average and up to 25 ms. The shortest stall that can cause a view change falls from about 75 to 62 ms. |
| After a failure, groups without clients or recent events wait 300 ms, and are then spread over 1 s | Simulator: 2 or 3 view changes precede the first answers, among 200 namespaces. Before, the median view change of `fleet-small` took 250 ms. |
| An orderly stop transfers the busiest groups first, 8 at a time, and the rest in growing batches | Not measured by itself. Before, 2,177 renewals took over 300 ms during one simultaneous transfer. |
| Only a status scans the shards of a namespace. Each change of a replica's status did, and a stopping node every 25 ms. | It was the largest item of a failover's profile: 31 ms of CPU time with 20,000 shards. |

## Against 0.3.0

Alternating, three runs each; 15169f71 also has sleeping groups, the health model and logged allocations.

```sh
bin/viewstamp-test bench forlane-third --duration 3s --warm-up 30s --outage 5s --recovery 4s --stages --faults pause,partition,kill
```

The short recovery leaves the primaries unbalanced, so the partition hit 70-95 namespaces and the kill 104-145, instead of 60. No run had a violation, a failed operation or a lost grant.

| p99 (ms) | af4a3cea | 15169f71 |
|---|---|---|
| Pause | 232, 148, 151 | 181, 203, 257 |
| Partition | 344, 137, 256 | 215, 198, 344 |
| Kill | 414, 346, 222 | 289, 217, 191 |
| Backup only: pause | 107, 50, 96 | 82, 153, 154 |
| Backup only: partition | 258, 38, 65 | 157, 165, 121 |
| Backup only: kill | 224, 140, 94 | 101, 138, 104 |
| Steady read | 55, 15, 10 | 9, 12, 27 |
| Stolen cores in the steady period | 1.5, 0, 0 | 0, 0.2, 1.4 |

**Pauses and the backup-only figure may have become worse.** In three of the four quiet pauses and partitions of 15169f71, the slowest operations spent 128-144 ms in a late loop and
only 14-26 ms in detection, against 16-52 and 87-169 ms in 0.3.0. So they began after the detection, and met another stall.
**Its cause is unknown.** An earlier run with only the [drain of clients](../decisions/client-drain.md) spent 28 ms in late loops after a pause, so a later change is suspected. A profile of
two pauses on four saturated cores showed no single hot spot: first-time linking, reopened watches and, in the second pause, 260 handshakes. The next step is a timeline of the loop stalls and handshakes on an idle machine.

## What failed, and wrong guesses

- **Deoptimization is minor.** In the 2 s after a first kill, a warm node loaded 25 classes, discarded 7 compiled methods and compiled 26 with C2. The discarded ones include the dispatch of
  peer messages and Netty's flush. `PerMethodTrapLimit=0` does not prevent those traps.
- **Reopening streams is cheap in the state machine:** about 15 ms of CPU time for 1,600. Their system calls were not separated.
- A faster poll for every link would have ended the probes of moderately used links, which need three polls with traffic in a row. Then the first version let a single short gap
  end a link's busy state, and a pause just after it took 210 ms to detect. An existing test caught that.
- **Not tried:** `SCHED_IDLE` for the compilers of a warm node; a notice that tells clients of an unreachable node; asking all backups after 5 ms in a read round.
