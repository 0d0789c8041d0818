# Shard ownership at full size, with the agent, standbys and loads

[The third series](#the-third-series) has the released figures.

Two series on an otherwise idle VM with 32 cores, before and after the changes below. The builds did not alternate, and each figure is from one run, so the gains are only indicative.
No run had a violation or lost a live worker's grant. Times are in milliseconds.

```
bin/viewstamp-test bench ownership --quiet-time 4s --settle-timeout 10s --phases deploy,kill,kill,silent+node-pause
bin/viewstamp-test bench ownership --shards-join --quiet-time 4s --settle-timeout 10s --phases deploy,kill,crash,silent+node-pause
bin/viewstamp-test bench ownership --phases kill --settle-timeout 80s
```

Three things went wrong in the method. A script cut off most of the first series' output, including its deploy. The short settle timeout ended the Java start in the middle of its balancing, so that run
reports an incomplete start, and its deploy includes the remaining moves. Helix (`--system helix --quiet-time 6s --settle-timeout 45s --phases kill,silent+node-pause,deploy`) was stopped by a limit of 440 s
in its deploy, in which workers were being killed 30 s after SIGTERM. It printed no figures, and was repeated in the third series.

## Loads

In Java the start reached 1.05 times the mean, with 1.60 grants per shard and the last after 38.6 s. Nothing moved in the next 25 s. A kill then left 1.09, and nothing moved after its 0.1 s.
Under `shards join` no phase waited that long; the ratios after its events were 1.04 to 1.11.

## Kills

The five oldest workers are killed. Balancing has left them the light shards, so they own about 1,000 and not 500.

| Phase | Unowned p50 / p99, before | After | Unserved p99, before | After |
|---|---|---|---|---|
| Java, the first kill | 102 / 124 | 83 / 98 | 139 | 102 |
| Java, a later kill | 56 / 86 | 66 / 86 | | 91 |
| `shards join`, the first kill | 150 / 233 | 114 / 162 | | 168 |
| `shards join`, a later kill | 106 / 149 | | 159 | |
| `shards join`, a crash | 137 / 198 | 124 / 171 | 205 | 176 |

**Profile.** Temporary timestamps in a smaller run on a busy machine showed that the planner began to rebuild standbys within 5 ms of the first expiry. It logged up to 1,024 preparations in back-to-back steps,
ahead of the other killed workers' reports and grants, and the successors ran those callbacks between their acquisitions.

| Attempt | Result |
|---|---|
| New standbys wait 250 ms after an owner's failure, at most once a second | Kept. In the trace, no preparation of a standby precedes the last grant. From grant to service, the p99 of the first Java kill fell from 15 to 4. |
| `-XDstringConcat=inline`, so that no concatenation generates classes at its first use | Kept, but measured only together with the row above. Its effect on the nodes' throughput was not measured. |
| A faster exit of `shards join`: huge pages, an archive that is not relocated, a small heap, no archive | Medians of five kills: 21, 18, 21 and 22 against 24, on a busy machine with outliers of 40 to 95. None was kept. The watchdog and the reaper add only 0 to 6, not the 30 that was assumed. |

**Roofline.** The kernel needs 13 to 20 to release a JVM's memory before the exit counts as proven. Two commits and a read need 6. That is about 25. The rest is the work for 1,000 shards in code that
runs rarely. The agent waits 8 to 18 for its first response, and 20 to 38 for the others, which queue behind the first one's plan. Under `shards join` the proof itself came after 57 to 85 on the busy machine,
against 38 to 94 in Java; why that mode is about 60 slower on the idle one was not found. **The target of 100 is missed** by the first Java kill and under `shards join`.

## Deploys

The benchmark's worker no longer runs its own handoff code before it joins, because a user's worker would not. These rows are the 10,000 handoffs from an old to a new worker, as p50 / p99.

| Variant | Unserved | Last checkpoint | Resignation until `onAcquired` | First read | Above 20 | Router p99 |
|---|---|---|---|---|---|---|
| Java | 12.3 / 23.1 | 2.1 / 8.8 | 5.6 / 12.1 | 4.5 / 11.0 | 2.3% | 5.7 |
| Java, with the routers' updates delayed and merged for 5 ms | 9.6 / 22.7 | 2.9 / 8.3 | 4.1 / 11.1 | 2.2 / 9.7 | 2.0% | 9.6 |
| `shards join`; 1.7 stolen cores | 16.7 / 38.7 | 2.0 / 12.0 | 8.3 / 20.6 | 6.0 / 17.3 | 27% | 6.0 |

With the remaining moves of the start, the two Java phases had a p99 of 34.5 and 30.4, and 1.26 and 1.22 moves per shard. Earlier deploys had 1.00 to 1.05.

**The routers explain a quarter of the median, and none of the tail.** Each commit with a grant sends 100 updates, and the successor's read waits behind them. Merging them gave that time back, but
routers learned of the owner 4 ms later, which a user's request also waits for. It was not kept.

Of the 228 slow handoffs in the first row, 36 were a JVM's first acquisition, whose median is 18.8, and 32 overlapped a collector pause of a node. Most others came in groups, during which other workers'
plain writes were slow too. Those had a p99 of 13.4 over the whole deploy, while 10 JVMs started on the same machine. **The target of 20 is missed.** The roofline is two writes and a read, about 5,
but three operations in sequence cannot have a p99 of 20 with much slack while one has 13.

## Silent workers

With the primary paused half a TTL later, the unserved p99 was 1,891 and 1,903 in Java and 1,924 under `shards join`. With the primary cut off it was 1,703 in Java.

## The third series

Two VMs of the same type, one before and one after the changes below. The builds again did not alternate. [The manual](../../docs/reference/performance.md#shard-ownership) has the runs of the
final build without timestamps, and of Helix on the same VM. The profiles are from builds in which each process wrote timestamps to a mapped file, with `--quiet-time 2s --phases kill,deploy,kill`.

The start now settles before the first phase. With that, and with grants that leave before the planner's next round, the Java deploy went from 35 to 24 and from 1.26 to 1.06 moves per shard: those misses were partly the method's.

### Where a handoff's time goes

In Java, as p50 / p90 / p99. Before the changes, `shards join` had the same total.

| Stage | Before | After |
|---|---|---|
| The last checkpoint | 1.8 / 2.9 / 7.4 | 1.3 / 1.8 / 4.3 |
| Until the resignation is sent | 0.4 / 0.8 / 1.8 | 0.3 / 0.6 / 1.2 |
| Until the primary executes it | 3.2 / 5.8 / 7.7 | 1.2 / 1.8 / 3.7 |
| Until the successor has the grant | 1.5 / 2.4 / 3.9 | 0.9 / 1.6 / 2.5 |
| Until `onAcquired` | 0.7 / 1.1 / 4.1 | 0.6 / 1.1 / 3.1 |
| The first read | 5.0 / 7.7 / 11.3 | 2.4 / 3.5 / 5.8 |
| **Unserved** | 13.2 / 17.1 / 23.9 | 7.3 / 9.1 / 13.3 |
| Above 20: a process's first handoff; a collector pause of the primary; other causes | 73; 52; 194 | 7; 8; 0 |

A read took three times as long as a write, and a resignation twice as long, so both waited for something. A node has one event loop here, and each commit with a grant makes it write to the routers' sockets.
The next round of releases began at that same commit. The loop was therefore never free of those writes.

Two earlier attempts had each removed one half of this: a pause between rounds, and a delay of the routers' updates. Neither helped the p99, because the wait only moved to another stage.
The parts were separated in a small run with 2 workers, 600 shards, 100 routers and one core per node, on a busy machine. The values are the p50 and p99 of its second and third deploy.

| Variant | p50 | p99 |
|---|---|---|
| Neither change | 12.3; 13.1 | 33; 35 |
| `FanOut` sends a change in slices of 12 connections, and polls between them | 15.4; 13.3 | 31; 31 |
| `ReleasePacer` pauses between rounds | 10.1; 10.6 | 27; 23 |
| Both (kept) | 9.2; 8.9 | 24; 21 |

**Slices alone gained nothing,** in two further pairs of runs either, and were nearly dropped. Without the pause the same work still falls into some stage of a handoff. With it they seem to gain about 1 ms, which is near this machine's noise.
They keep the routers' delay, at a p99 of 5.4 to 6.4. A yield of over 2 ms ends the slicing, and a change has at most eight slices, so a busy node or thousands of routers lose little. That case was not measured.

The small run paused for 10 ms. The kept pause is as long as its round, up to 10 ms, and in practice ends at the next tick. It costs time in which the shards are served: the Java deploy takes 60 s instead of about 50.

**The target of 20 is met** in all three deploys, with 13.4, 17.7 and 19.3. The last had 0.3 stolen cores and leaves no slack. The roofline is two writes of 1.2, a delivery and a read, about 4.

### Where a kill's time goes

Milliseconds since the first SIGKILL. The last three columns give the first shard, the p50, the p90 and the last shard.

| Kill | Exit proven | Report received | Granted by the primary | Grant received | Served |
|---|---|---|---|---|---|
| Java, first, before | 18-38 | 31-64 | 73 / 135 / 136 / 136 | 76 / 145 / 159 / 172 | 154 / 169 / 174 / 176 |
| After | 15-20 | 18-53 | 64 / 65 / 89 / 89 | 67 / 71 / 95 / 105 | 100 / 107 / 110 / 112 |
| Java, later, before | 14-25 | 17-41 | 26 / 45 / 64 / 64 | 38 / 54 / 72 / 85 | 42 / 79 / 86 / 90 |
| After | 15-18 | 17-31 | 35 / 53 / 53 / 54 | 45 / 57 / 69 / 78 | 64 / 72 / 79 / 82 |
| `shards join`, first, before | 32-50 | 44-63 | 65 / 113 / 113 / 114 | 68 / 121 / 148 / 176 | 107 / 151 / 172 / 182 |
| After | 32-38 | 35-48 | 57 / 95 / 96 / 96 | 79 / 100 / 108 / 127 | 110 / 124 / 132 / 137 |
| `shards join`, later, before | 33-35 | 35-50 | 56 / 57 / 82 / 83 | 59 / 81 / 132 / 163 | 80 / 127 / 160 / 168 |
| After | 28-36 | 30-39 | 38 / 56 / 75 / 76 | 46 / 71 / 88 / 100 | 82 / 101 / 111 / 119 |

**Why the last are last.** The five reports arrive a few milliseconds apart. The primary plans the first ones at once, and reads the others only afterwards, so those take a second and third plan and commit.
Then about 65 successors each run their 15 grants at the same moment, in code that has run about 160 times and is just being compiled. `perf` counted 1.8 s of CPU time during a kill under `shards join`.
1.1 to 1.4 s of it were in the supervisors and their commands, a quarter of that in their compilers, and all on 22 cores. That is why this mode was slower, which the second series had not found.

| Attempt | Result by itself |
|---|---|
| The agent runs a report that is never sent, at its start | Kept. It had generated about 15 classes during its first report, while the other four exits waited. From the first proof to the primary: 13 before, 3 after. |
| The class data archive is trained with a standby | Kept. The first expiry had generated a class on each member. Its execution took 10 and 5 before, and 3 and 4 after. About 35 archived classes are still loaded then. |
| `shards join` compiles after a tenth of the usual invocations | Kept. In a small run its event loop needed 13 ms of CPU time for a kill instead of 30, and its compiler no less. At full size, from the last grant to the last service: 68 and 85 before, 41 and 44 after. The slices may have a share in that. |
| A grant to the standby within the expiry's entry | Not built. It would save a plan and a commit, 10 to 35, but repeats the planner's rules for pins, reservations and maxima in the replicated code. |

**Roofline.** One shard needs the exit, two commits, a delivery and a read: about 22 in Java, and 37 under `shards join`, where two JVMs exit. For 1,000 shards the primary's loop adds 20 to 45 of serial work.
The successors' CPU time adds at least 50 to 65 on these 22 cores under `shards join`, of which only a part can overlap with the primary. That gives 90 to 145, so this machine leaves little room without cheaper cold code.
Workers on separate hosts would each need about 20 for their part, which was not measured. **The target of 100 is missed under `shards join`, and by the first kill of the Java profile.**

### Silent workers

All three faults of the primary ran in both modes, once each. The slowest shard needed 2,107 with a TTL of 2,000, and no live worker lost a grant. The load was the benchmark's 2,000 checkpoints a second, not a node's peak.
The guarantee keeps its exception for a client without a standby connection, because [the reasons](../bugs/new-worker-has-no-standby.md) have not changed.

With 12 workers starting on four cores of a busy machine, beside all nodes and routers, two starts lost 867 and 900 grants, and in a third a `shards join` exited with code 3. A TTL does not cover such starvation of the workers themselves.

### The defects of 0.3.0

Each ran on real processes under `shards join`.

| Trigger | Result |
|---|---|
| A command fails at each start; rejoin timeout 10 s | All 30 shards are served after 11 s. |
| A second worker joins 4,000 shards; each release takes 20 ms | 2,000 handoffs in 44 s |
| One of four workers is killed and restarted 12 times | The others keep 90 of 120 shards. |
| A successor with `--wait-ready` fails, or needs 10 s | The predecessor keeps all shards; the longest gap is 90 ms. |
| The last command crashes | The list and the metrics show 4,000 unowned shards. |
| A command with `--heartbeat-timeout 2s` gets SIGSTOP | Its shards move after 2.3 s. |
| An eviction 10 s after a crash; TTL 20 s | 18.6 s, and 18.5 without it |
| Three shards are moved from a to b | a has 7 and b 13, 10 s later. |
| A pin to a full worker | It displaces the unpinned shard. |
