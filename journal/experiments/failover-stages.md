# Where the time of a failover goes

The targets on `forlane-third` are a p99 of 100 ms after a kill, 200 ms after a pause or partition, and 25 ms for namespaces that lost only a backup.
The first round, up to [its failures](#what-failed-and-wrong-guesses), missed all three and established no gain over 0.3.0. [The second round](#second-round) has the present figures.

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

## Second round

### The suspected regression was an error of the measurement

A paused node logs its whole pause as one late loop when it resumes. `--stages` went on counting the failed node as a member, so every moment after the view change
that had no other cause counted as `backup_loop`. It now ignores that node. Late loops do follow each fault, but on the survivors, and they last 20-90 ms. No single stall of 128 ms occurred in seven faults of `forlane-third`.

The harness also takes about 90 ms from noting the time of a pause until the process stops. That inflates the logged detection time and leaves the p99 alone.

### The timeline

The same method as above, and async-profiler at 2 ms in one run. `forlane-third` before this round's changes; each column is one fault, and times are in ms after it.

| | Partition, the run's first fault | Kill, its third |
|---|---|---|
| Detection | 80-88 | 70-72 |
| Median group serves | 125 | 127 |
| Longest delay of a survivor's loop at 100, 200, 300 and 500 ms | 26, 58, 74, 72 | 27, 69, 68, 29 |
| The same of a generator's loop | 5, 6, 0, 4 | 71, 33, 11, 4 |
| Cores of the 12 loops: running; waiting for a core | 8.2; 2.8 | 7.8; 2.0 |
| Cores of the nodes' compilers; of the generators' | 4.5; 0.3 | 2.5; 2.4 |
| Longest collector pause; longest sync | 24; 28 | 14; 14 |
| Reopened streams; pings to survivors; false suspicions of survivors, in 1 s | 3,554; 8,949; 1,702 | 5,762; 4,524; 1,510 |
| Handshakes in 1 s | 53 | 425 |
| Failover p99; backup only | 180; 156 | 243; 152 |

- **The outage is over after 125 ms, and the backlog lasts until 500 ms.** The steady loops are 77% busy: 25% of that in `sendto`, 20% in other system calls, 9% in TLS and 5% in ticks.
- **The longest stalls have no hot spot.** In two of 54 and 58 ms, the thread ran for only half of the time, in ordinary reads and flushes. It shared its core with a compiler.
- **The first round was wrong to call deoptimization minor.** Few methods are discarded, but they are the largest: C2 needs over a core per node for half a second to replace them.
- View changes, first-time linking and logging together are 4% of the loops' time in that half second. A burst of about 10,000 small packets costs more: notices, streams and pings.
- Clients suspect slow survivors, and then add pings and duplicates to their load.
- A kill stalls the generators, in which 3,000 clients close a connection and reopen streams at once.

### What the compiler discards

`-Xlog:deoptimization=debug` on three small nodes, in the 2.5 s after a first kill. These counts do not depend on the machine's load.

| Cause of the trap | Methods | Remedy |
|---|---|---|
| An exception handler had never run | Netty's `flush` and `epollInReady`, also in the generators | `-XX:-ProfileExceptionHandlers`. The generators then discard nothing. |
| A speculated type | The dispatcher of peer messages, and the loop's entry for requests | `-XX:-UseTypeSpeculation` |
| An uninitialized class | The codec of peer messages, and the groups' tick | `ClassPreloader`, which takes 120 ms on a shared core |
| A lambda or `new` that had never run | Five methods, such as the parking of a request | None. No option links these ahead of time. |

A node discarded 14 methods before, and 9 with the three remedies.

### Each change by itself

The detector's change ran once with three faults, together with the compilers at nice 19. A probe now tolerates a stall of 37.5 ms instead of 50, and twice the recent peak delay instead of three times. Detection fell from 80-88 ms to 66-78 after the partition,
and from 70-72 to 57-61 after the kill, which the probe now finds before the sockets close. The p99 was 83, 109 and 156 ms, against 180, 113 and 243.

Then each row is **one** first kill at about 5145c352, with that detector. No run had a false suspicion in the 20 s before it. Runs of one variant differ by more than most of these rows, so only the compilers' cores and the last row say much.

| Variant | p99; backup only (ms) | Cores of the compilers; for which the loops waited | Longest loop delay (ms) | Pings; false suspicions by clients |
|---|---|---|---|---|
| The three remedies for traps, and two delays (below) | 153; 109 | 2.2; 2.2 | 57 | 6,008; 1,225 |
| Without the remedies | 156; 101 | 4.6; 3.0 | 91 | 6,974; 1,381 |
| Without `ClassPreloader` and the delays | 135; 88 | 4.2; 2.5 | 54 | 5,917; 1,173 |
| The first row, with `SCHED_IDLE` for the compilers | 236; 134 | 1.1; 1.2 | 95 | 6,301; 1,481 |
| **The first row, with less inlining, and a client that pings after 40 ms instead of 25** | **78; 34** | 1.3; 0.8 | 17 | 944; 0 |

- **The backlog feeds itself.** Once responses take 25 ms, clients ping, and after 50 ms they send duplicates through backups. Smaller compilation units and a later ping both keep the loops below that point. They were measured only together.
- **`SCHED_IDLE` failed.** The loops waited half as long, and were no faster: discarded methods stay interpreted for longer. An unprivileged process also cannot undo it.
- **Two delays gained nothing, and were removed again** (1a9b68da has them). A client without calls reopened the streams of a killed primary only with its next call, at the notice of the new view, or within 300 ms. A late loop sent
  16 route notices per tick instead of 64. The view change ends at about the time at which the sockets close, so the first moved little; both could delay grants.

### `fleet-small`

Three runs before the last row above. The steady read p99 was 31-51 ms and the write p99 40-70, with loops that were 80% busy; routers learned of an owner after 58-95 ms.

| Fault | Lost grants | Slowest renewal (ms) | Failover p99 (ms) | Router delay p99 (ms) |
|---|---|---|---|---|
| Pause | 0 | 405 | 197 | 540 |
| Partition | 0 | 579 | 214 | 378 |
| Kill, twice | 0, 0 | 865, not traced | 512, 583 | 138, 188 |
| Rolling restart | 0 | About 800 at the p95 of those over 300 | | 220 |
| Sick node for 5 s | 0 | 770 | 1,421 | 217 |
| Sick node for 9 s, 3 s after the rolling restart | **968** | Timed out | 1,152 | 1,091 |

After a kill the generators' 11 cores are the limit: the routers' loops ran on 2-3 cores and waited for 7-8, and late generators were 538 of the slowest operations' 613 ms. The sick node's runs never recovered; [busy loops had excused it](../bugs/busy-loops-excuse-a-sick-node.md).

### The result against 0.3.0

Alternating, three runs each, with default settings and no instrumentation. 53fda816 also has that day's cheaper request path, and read rounds that leave a silent backup after 10 ms.

```sh
bin/viewstamp-test bench forlane-third --warm-up 33s --duration 3s --outage 5s --recovery 6s --faults kill,pause,partition
```

| p99 (ms) | af4a3cea | 53fda816 |
|---|---|---|
| Kill | 227, 152, 124 | 110, 78, 98 |
| Pause | 200, 246, 302 | 176, 122, 103 |
| Partition | 526, 299, 428 | 318, 207, 240 |
| Backup only: kill | 126, 108, 87 | 44, 42, 46 |
| Backup only: pause | 82, 37, 79 | 48, 35, 34 |
| Backup only: partition | 130, 85, 69 | 71, 68, 31 |
| Steady read | 13, 6, 10 | 8, 7, 6 |

No run had a violation, a failed operation or a lost grant. The first run of 0.3.0 had 1.3 stolen cores. The pause meets its target, and the kill in two runs of three.
The partition came last, 11 s after the pause and with about 95 view changes instead of 60; as a run's first fault it once gave 83 ms. Clients need 5 to 20 s for a new standby connection, which is the likely but untraced cause.

**The roofline.** Detection takes 60-75 ms and the view change 20-35, so a p99 of about 45 ms is the limit without any backlog. After a kill, about 35 ms of the rest are the generators, which close 3,000 connections.
Namespaces with only a backup may have 50 ms of slow operations in all, and that stall alone uses most of them. Not built: a notice that tells clients of an unreachable node. Calls that began on the failed node were under 3% of the slow ones outside its namespaces.

One run of `fleet-small` at 53fda816 had a steady p99 of 28 ms for reads and 35 for writes, and 49 ms for routers. Its kill gave 304 ms, 241 ms for routers, and no lost grant. **Its sick node lost 15,744 grants.**

### The planner of a large set

A new primary needs about 150 ms of CPU time for its model of 65,536 shards and 20,000 workers, and 45 ms with 100 workers (in process, warm, at a load of 23 on 32 cores). Reading the shards takes 62 ms, the
workers 26, ranking them 25, and reviewing the shards 26. Passing the shards in the order of their workers lowered the first to 37 ms and the total to 125, but its sort added a step of 13 ms. It was not kept.
The time is spread over cache misses, so only a model that the backups keep current would remove it.

## At the release

[The final runs](../../docs/reference/performance.md#failover-and-restart) have the later bounds on iterations and delayed flushes, and a warm-up of 21 s instead of 33. The kill gave 99-132 ms instead of 78-110, and namespaces with only a backup 44-118 ms instead of 31-71.
0.3.0 was also slower in them, with 168-298 ms after a kill instead of 124-227. Its median was 2.0 times this version's, against 1.6 before, so they show no cost of those changes.
The earlier standby connection did not bring the partition below 200 ms.

## With bounded iterations and paced loops

Alternating on an idle VM, three runs each. The first run of 8a19ea18 had 0.4 to 0.7 stolen cores. No kill cost a grant or failed an operation.

```sh
bin/viewstamp-test bench forlane-third --warm-up 25s --duration 3s --outage 5s --recovery 6s --stages --faults kill,pause
```

| | 8a19ea18 | 583f2104 |
|---|---|---|
| Kill, p99 (ms) | 266, 110, 312 | 123, 152, 167 |
| Pause, p99 (ms) | 329, 128, 135 | 120, 133, 237 |
| Backup only: kill (ms) | 210, 69, 221 | 70, 79, 74 |
| Steady read p50 (ms) | 1.1, 0.8, 0.9 | 3.1, 3.2, 3.0 |
| Server cores | 12.5, 12.4, 12.3 | 8.0, 8.2, 7.6 |

**The kill misses its target of 100 ms in every run, and the pause its 150 ms in one.** After the kill, the slowest operations spent 38-49 ms in detection, 29-106 in the view change, 45-55 in the new primary's late loop, and 12-35 in late generators.
The probes fired after 58-102 ms of silence, so detection is at its floor or within twice the collector's pauses. What stands in the way is the survivors' backlog in the first 200 ms. It was not profiled again.
