# Converting the request path

**Problem.** [The skeleton](request-path-skeleton.md) showed that the cost per group is in visits to each group's objects. This entry has the changes to
hosting and replication that followed, and the scheduling rules, compiler options and collectors that were tried with them.
[read-path.md](read-path.md) has the changes to reads and the client.

**Result.** Together they give 1.2 to 1.5 times the saturated rate of 0.3.0, and 1.8 times its rate at p99 10 ms. **Both targets are missed, and `forlane-dense` has not improved.** [The runs](#result) are at the end.

## Changes to the code

| Step | What it does now | What the plan had, and why not |
|---|---|---|
| Short ticks | A group with events in three successive ticks measures its memory and considers a checkpoint only every 160 ms, while the node's window is open. | The service's tick was to be rare too. It starts shard decisions and expiry, which must not wait. |
| One copy of the log | `ReplicaLog` packs an entry right after its execution, while it is in the cache. It has no second deque of offsets, and normal operation reads no packed data. `PackedDeque` and `LongDeque` append without visiting their first page. | Byte ranges for links and the WAL. They need a lifetime for each chunk across threads, and execution needs an array anyway. |
| Fewer objects per message | No stream wrappers, lambda, set of contacts or tree of loss declarations. Member names are interned, and pending writes are an array of longs. | A row of longs per group with a second, fast dispatcher. Every change of role would have to invalidate it, for at most the 5% that dispatch and decoding still take. |
| `LoopPacer` | Its interval for a lack of cores shrinks when the rate of frames has halved, so it cannot reduce closed-loop callers to one round per 10 ms. | |
| Flat frames | Not built | Decoding is 1.2% of the profile. |

The first three were profiled together, with three nodes of one loop each on four shared cores and 100 namespaces. Each stage belongs to one step.
The second profile had 4,000 pending operations instead of 16,384, and so smaller batches, which raises every cost per group. The gains are therefore lower bounds.

| Share of the nodes' samples, without the compiler (%) | Before | After |
|---|---|---|
| Ticks, without packing | 5.4 | 3.8 |
| Packing the log | 3.1 | 1.4 |
| Decoding peer messages | 1.7 | 1.3 |
| Passing a message to its role | 4.0 | 4.4 |
| All of `collections` | 9.4 | 2.0 |

Part of the last row only moved to the callers, as the first access to a page is a cache miss wherever it is counted. Dispatch shows no gain.
On 32 cores, turning the short ticks off in a running cluster gave 1,244 thousand ops/s, between steps of 1,193 to 1,458. **So no single step has a gain that exceeds the noise of a throughput measurement.**

- **A bug on the way.** At first one event made a group busy. A group with a renewal every few ticks then got a short tick and a full one in place of one tick, and `IdleGroupTest` failed.
- **A second one.** The memory was then measured after the service's tick instead of before it. The simulator's check of sleeping groups took the early expiry of a listed revision for a missed checkpoint.
- **Local throughput was useless.** The same build gave 178 and 412 thousand ops/s within five minutes on the shared machine.

## Larger batches per group

All figures from here on are from one idle 32-core VM, with those three steps and before shared batches of gets. A patch switched the variant in a running cluster, for one step of 2 s each.
No history was checked. Unchanged steps differ by up to 14%.

| `capacity` | Saturated, 1,000 ops/s | At 600,000: cores; read p50, p99 (ms) | At 900,000 |
|---|---|---|---|
| Unchanged | 1,398, 1,352, 1,230 | 9.7; 3.6, 20 | 9.6; 4.3, 17 |
| One uncommitted batch per group, as in Nagle's algorithm | 1,287, 1,440 | 9.4; 3.3, 19 | 9.4; 4.4, 18 |
| A loop flushes its primaries at most every 2, 5, 5 and 8 ms | 1,193, 1,263, 1,277, 1,207 | With 1 ms: 9.2; 3.5, 13 | With 1.5 ms: 9.2; 4.6, 11 |
| Iterations at least 0.6 ms apart | | 8.1; 3.6, 12 | |
| No pacing for a lack of cores | 1,458 | 9.5; 2.4, 12 | |

None is in the code. The first also raised the write p50 at saturation from 11 ms to 14-15. It was tried again with shared batches of gets, in ten rounds of 1.2 s on four shared cores.
The medians were 146 thousand ops/s unchanged, 143 with one uncommitted batch, and 142 without short ticks, in a range of 122 to 166.

**A wrong guess: that several times fewer messages per group would raise the throughput.** A saturated iteration takes 1 ms and handles about 150 operations, although 1,800 are pending per loop. An
operation waits for an iteration to end at each of five hops. A group thus gets one or two requests per iteration, and each visits the group on its arrival, however rarely the group sends.
Time that the groups saved went into more iterations, each of which costs about 0.14 ms by itself, mostly in system calls.

## Compiler options, collectors and loops

Each row is one cluster, saturated from its start.

| `capacity`, 1,000 ops/s | After 12 s | 15 s | 18 s | 23 s | 26 s | At 600,000: read p50, p99 (ms) | Pauses per node |
|---|---|---|---|---|---|---|---|
| Unchanged | 852 | 1,021 | 1,156 | 1,264 | 1,398 | 3.6, 20 | 1.3 a second, of 6.6 ms |
| **Less inlining** | 1,053 | 1,099 | 1,155 | 1,139 | 1,241 | 3.2, 12 | 1.7 of 6.4 |
| That, with the default trap limits | 1,090 | 1,106 | 1,125 | 1,292 | 1,303 | 3.1, 17 | 1.7 of 6.6 |
| G1 without concurrent refinement | 877 | 1,317 | 1,287 | 1,293 | 1,391 | 2.2, 9.2 | 2.2 of 7.2 |
| Four loops instead of three | 837 | 1,156 | 1,341 | 1,424 | 1,448 | 2.6, 13 | 1.8 of 6.4 |
| Generational Shenandoah | 437 | 908 | 933 | 1,116 | 1,060 | 3.7, 26 | 0.9 of 0.1 |

**Less inlining is the default:** `-XX:InlineSmallCode=500 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=8`. With trap limits of 0, C2 compiles every cold branch of everything that it inlines.
In the first 35 s under load, it took 10.4 s of CPU time per node by default, 7.8 s with limits of 1,000 and 150, and 4.7 s with these. Turning off escape analysis and loop optimizations saved nothing.
The options cost about a tenth of the warm rate in this one run. They were chosen because a node compiles when it is busiest: after its start, and after a [failover](failover-stages.md).

- `PerMethodTrapLimit=1` was meant to keep the intrinsics and still compile cold branches. On four shared cores the loops needed 3.7 and 3.3 µs per operation with it, and 3.3 without.
- Without refinement, the cards that a pause must scan have no bound. `G1RSetUpdatingPauseTimePercent=60` would keep one, but did not lower the refinement's CPU time beside an unchanged cluster.
- Four loops gain under a tenth, with the core that the compiler needs after a failover.

| `forlane-dense`, steps of 4 s | Cores | Of those: loops; kernel | Read p50, p99 (ms) | Pauses per node | Stolen cores |
|---|---|---|---|---|---|
| Unchanged | 13.7 | 11.3; 5.8 | 2.3, 27 | 2.4 a second, of 9.2 ms | 0.9 |
| Generational Shenandoah, with a touched heap of 6 GB | 14.2 | 12.4; 5.8 | 2.8, 75 | 0.1 of 0.2 | 0 |
| That, with iterations 0.6 ms apart | 12.8 | | 3.7, 44 | | 0 |
| G1 with that heap, two loops, less inlining and no refinement | 10.5 | 9.1; 4.5 | 9.3, 85 | 2.4 of 10.4 | 0.3 |

Seven more steps of the first cluster, with other intervals, lost 2.7 to 5.1 cores to the host and show nothing.

**G1 stays.** Without pauses the tail is longer, because the barriers make the loops a tenth slower, and `--stages` attributes most of the slowest operations' time to a late loop in every variant.
Two loops per node are 90% busy, so the loops need about 60 µs per operation even with long iterations. That is more than the target of 8 cores allows for the whole node. The kernel alone takes 31 µs.

## Result

c8d4c2c8 alternated with af4a3cea on one 32-core VM whose memory had been touched, each with its own client and default options. The first working version, 42d2e6b, ran once.
`capacity` had a warm-up of 28 s and steps of 2 s, or 1.5 s in the run with the search. Those runs were stopped before their history check. No operation failed.

| `capacity`, 1,000 ops/s | 42d2e6b | 0.3.0 | Now | Target |
|---|---|---|---|---|
| Saturated | 1,222 | 1,209, 1,225, 1,149 | 1,480, 1,687, 1,765 | 2,800, missed |
| Nodes, CPU µs per operation | 9.1 | 8.2, 8.0, 8.4 | 6.7, 6.0, 5.7 | 3.5 |
| Generator, µs | 7.0 | 7.8, 7.5, 7.7 | 7.5, 6.2, 6.2 | |
| At p99 10 ms, one search | | 555 | 1,001 | 1,450, missed |
| Saturated 12 s after the start, in separate runs | | | 1,319, 1,545, 1,655 | |
| That, as a share of the first row | | | 89%, 92%, 94% | 90% |

The host took 0.9 cores from the first new run. After 28 s, 0.3.0 is probably still compiling: with 45 s it had 1,364 to 1,401 on another VM, so **a part of the gain is the faster warm-up.**
The share after 12 s would also be lower against a longer warm-up.

| `forlane-dense --warm-up 30s --duration 8s`, one run each | Read p50, p99 (ms) | Write p50, p99 (ms) | Cores | Handoff p99 (ms) | Violations |
|---|---|---|---|---|---|
| 0.3.0 | 2.2, 24 | 4.0, 29 | 14.0 | 22 | 0 |
| Now | 2.3, 22 | 4.1, 29 | 14.4 | 37 | 0 |

**Distance to the roofline.** `capacity` costs about ten times the skeleton's 0.56 µs, and `forlane-dense`, at 99 µs, three times the 33 µs of its packets and syncs. In the latter, nothing here removed a system call.
Less inlining may have cancelled what the other changes saved there; that was not measured.

**What could be next.** Move a connection to the loop of its groups, which removes two of the five hops. Assign groups to loops by load, as the busiest loop probably sets the tail.

**At the release,** [the saturated rate](../../docs/reference/performance.md#capacity) was 1,652 to 1,802 thousand ops/s, so the later bounds on iterations cost none that shows. A direct comparison with the commit
before them gave 1,438 and 1,029 against 887 and 1,260, but the host took 0.6 to 5.1 cores, so it supports no claim.

### On shared cores

A cluster of 0.3.0 and one with all changes, those to reads included, ran at once on the same four cores of a machine with a load average of 60 to 110. Both had the new client, 100 namespaces and 2,000 pending
operations. Their histories were not checked.

| Nodes without their compilers | CPU µs per operation, three runs |
|---|---|
| 0.3.0 | 12.7, 17.6, 10.5 |
| Now | 10.6, 13.6, 8.9 |

That is 15% to 23% less. The profile is now flat: execution has 14%, sockets and the event loop 19%, the WAL 11%, answering gets 9%, and no other stage more than 6%.
