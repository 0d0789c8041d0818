# The steady tail, the collector and a cold start

**Problem.** `forlane-dense` had a read p99 of 34-61 ms against a target of 5, although the machine seemed half idle. The failure
detector also needs pauses far below 50 ms.

**Result.** The mean pause fell from about 20 ms to 8, and the p99 in undisturbed runs from 31 ms to 23, in one run each. **The targets of
5 ms and of 6 server cores are missed:** the nodes use 13 cores, and their event loops are 65-85% busy.

All figures are `bench forlane-dense --warm-up 33s..40s --duration 20s --stages` on otherwise idle 32-core VMs (AMD EPYC), whose memory had
been touched unless noted. No completed run had a violation, and no measured time a failed operation or a view change. The cost of the
probes of `--stages` was not measured.

## Causes

| Cause | Evidence | Action |
|---|---|---|
| The disk's interrupts all go to one core, which the generators used | That core spent 35% of its time in interrupts, the others 9-15%. One generator loop at a time fell 100-900 ms behind. With it, 13 runs had a p99 of 54-498 ms whatever the collector, and mostly `generator_late`. Without it the p99 of the send delay fell from 418 ms to 0.5 on one VM; that also changed 3 generator processes to 11. | `bench` finds that core and leaves it out |
| Generator pauses | 13 ms every 2 s in each process | A young generation for 20 s: one pause of about 28 ms. It still decides the p99.9. |
| Node pauses | 19-24 ms every 1.5 s on each node | 8 ms every 0.4 s |
| First touch of the VM's memory | Pauses of 63 ms on average in a fresh VM, 20 ms in the next run. In a profile, page faults were 60% of two pauses. | None. Touching 60% of the memory at each launch would delay restarts, and end a machine with several nodes. |
| Steal time | 2.4-2.6 stolen cores doubled the p99 | Reported with each run |
| **Busy event loops** | With pauses of 0.2 ms the slowest 1% still spent 25-44 ms behind a late loop of the primary's node. A loop at 80% needs four times a delay to recover from it. In a smaller cluster 57% of a node's time was in the kernel, 25% in `sendto`. | Open: it needs fewer packets and system calls per operation |

What starts each backlog of a loop is not known. Ticks, which pack the log, were 1.7% of a node's samples and evenly spread; checkpoints used
0.06 cores in all.

**Wrong guesses.** I first blamed the generators' collector; Shenandoah there removed their pauses and left a p99 of 135-413 ms. I then
blamed their 8 loops, but 12 were no better. Two sweeps of node collectors measured nothing but that one core.

## Collectors

At 1ffbe11, without the interrupt core. The line separates two VMs. "G1, 8 ms" also has a minimum young generation of 1% and a tenuring
threshold of 0; the three were measured only together. "Pacing" lets `LoopPacer` space iterations by 0.6 ms instead of 0.2. ZGC and
Shenandoah had a soft limit of 5 GB, for about 2.5 GB in use after a collection.

| Nodes | Steal (cores) | Pause: mean, max (ms) | Read p50, p99, p99.9 (ms) | Write p99 (ms) | Node cores |
|---|---|---|---|---|---|
| ZGC | 0 | 0.2, 1.5 | 1.9, 21, 43 | 24 | 13.4 |
| ZGC, pacing | 0 | 0.3, 4.3 | 3.0, 31, 90 | 35 | 11.9 |
| G1, 8 ms, pacing | 0 | 7.5, 18 | 2.9, 17, 36 | 19 | 11.7 |
| Shenandoah, pacing | 0 | 0.4, 3.4 | 3.3, 37, 119 | 43 | 13.4 |
| ZGC, pacing, default trap limits | 0 | 0.2, 0.7 | 2.9, 28, 85 | 31 | 11.6 |
| | | | | | |
| **G1, 8 ms** | 0 | 8.0, 39 | 1.7, 23, 50 | 26 | 13.5 |
| G1, 20 ms (before) | 2.4 | 23.6, 53 | 2.8, 70, 146 | 79 | 13.2 |
| G1, 8 ms, pacing | 0 | 8.1, 16 | 3.0, 23, 50 | 27 | 12.0 |
| **G1, 8 ms** | 2.6 | 9.3, 20 | 3.4, 41, 87 | 49 | 13.0 |
| G1, 20 ms (before) | 0 | 19.2, 31 | 1.7, 31, 73 | 33 | 13.0 |
| G1, 8 ms, pacing | 0 | 7.8, 17 | 2.9, 21, 64 | 37 | 11.5 |

The disturbed sweeps still show costs. Collector threads used 0.4 cores with ZGC, 0.5 with the old G1 options, 0.8 with generational Shenandoah and 1.1 with plain Shenandoah.
G1 with a goal of 5 ms and a touched heap of 5 GB reached a mean of 7.1 ms, for 1.4 cores.

- **G1 with 8 ms** is the choice. It costs about 0.5 cores here, and stops a node for 2% of the time instead of 1.3%. Its effect on `capacity` was not measured.
- **ZGC** has the same p99 and far shorter pauses, so it suits a node with a large machine to itself: `VIEWSTAMP_JAVA_OPTIONS=-XX:+UseZGC`.
  It is not the default because the [memory budget](../decisions/budgets.md) is calibrated for G1's regions and compressed references, and fills over 80% of a small heap.
- **More pacing** saves 1.5 cores, adds 1.2 ms to the median and does not lower the p99. `LoopPacer` is unchanged.

## What a pause consists of

Three pinned nodes and a generator on an 8-core VM, 400 MB, 16,000 ops/s with 35% writes, 120 s; one node or run per row. Where it was logged, a pause had one
collector thread, and promoted 4 MB or more: values, and the chunks of logs and histories that were still growing.

| Heap | Young pause: p50, max (ms) | Mixed pause: p50, max (ms) |
|---|---|---|
| At most 9 GB | 42, 150 | None yet |
| The same without huge pages | 44, 141 | None yet |
| The same with a tenuring threshold of 1 | 38, 110 | None yet |
| The same after another process had touched all memory | 42, 168 | None yet |
| `GCTimeRatio=1`, which kept it at 3 GB | 42, 132 | One of 396 |
| **3 GB, fixed and touched at the start** | 13, 37 | None yet |
| At most 1.5 GB | 12, 77 | 49, 72 |
| The same with **`G1MixedGCCountTarget=32`** | 13, 123 | 26, 103 |
| The same with 128 | 19, 114 | 20, 68 |

- **Two thirds of a pause are page faults** while the heap grows. These VMs return free memory to their host, and a fresh megabyte costs 1.5 ms or more.
  Since the failure detector tolerates three times the recent peak delay, they also set the failover time after a pause or a partition.
- Touching the heap at the start costs seconds per gigabyte there, which every restart would pay. A thread that touches the next old regions in advance would need
  the heap's address and G1's allocation order. Neither is the default; `docs/reference/cli.md` names the first.
- A mixed collection ignores the pause goal for an eighth of its candidates. A target of 32 halves those pauses. 128 gains little more, and reclaims more slowly.

## The ahead-of-time cache

To get an upper bound, the cache with method profiles was recorded from a node under the benchmark's own load, with TLS
(`-XX:AOTMode=record`, then `create`: 73 MB, 4.5 s). One of three nodes, with 2 cores and 200 MB, was then killed and started at
6,000 ops/s. The variants alternated at 268943d. Other work kept the load average at 70-90, so wall times say little.

| First 15 s of the node | CPU time (s) | Of that in C2 | In event loops | Until all replicas were loaded (s) |
|---|---|---|---|---|
| No archive | 19.5; 10.6 (starved) | 7.1; 3.2 | 3.2; 1.2 | 9.3; 19.5 |
| Class data archive | 16.4; 20.7 | 5.4; 7.6 | 3.0; 3.4 | 12.8; 11.3 |
| Cache with profiles | 22.9; 21.5 | 10.8; 8.9 | 3.5; 3.8 | 8.4; 9.9 |
| The same, default trap limits | 18.9; 24.2 | 8.4; 10.7 | 2.6; 3.9 | 10.7; 9.0 |

JDK 25 caches profiles but no code, so C2 begins earlier and does the same work. The cache saved no CPU time. It may save 2-3 s of loading, which this noise
cannot confirm, and it would need a training run under load after each build. It is not shipped; repeat the comparison on an idle machine.

In `forlane-dense` at 268943d, a killed node needed 13-19 s to load its replicas under any collector, so **the target of 10 s was missed** there too.
