# The forlane workload on one machine

**Problem.** `bench forlane` runs 60 node JVMs and 8 generator JVMs on 32 cores. It collapsed (`baseline.md`), and did so
on an idle machine too.

**Result.** It holds 145,000 ops/s without a failed operation. The first round below got it there, at a read p99 of 650 ms. The
[second round](#second-round-scheduling) cut that to tens of milliseconds. **The latency targets (p99 5 ms and 15 ms) are still missed,**
because the machine is saturated; [earlier-figures.md](earlier-figures.md) has the current figures.

## First round

Each row is **one** full-size run, not three alternating ones, so only large differences mean anything. All have a warm-up of 24-30 s
and 10 s of measurement unless noted, and none had a violation. Write latencies were within 15% of read latencies.

| Machine | Change | ops/s | Read p50, p99 (ms) | Node, generator cores | View numbers |
|---|---|---|---|---|---|
| A, idle | None (13ac47b) | 138,000 | 7,500, infinite | 24.1, 6.5 | 112 |
| A | C1 only, in nodes and generators | full | 444, 2,685 | 18.0, 7.4 | 0 |
| A | + `-Xms512m` and huge pages in nodes | full | 228, 1,179 | 18.1, 7.8 | 0 |
| A | + at least 3 ms between WAL syncs | full | 164, 824 | 18.4, 7.7 | 0 |
| A | The last row + 500 µs between loop iterations | full | 187, 1,234 | 19.3, 7.3 | 0 |
| A | The same row + read rounds to all backups | full | 158, 999 | 18.5, 7.8 | 0 |
| B, 5 cores taken | C1, `-Xms512m` and huge pages in nodes; C2 in generators | full | 173-335, 731-1,418 in three 5 s windows | | |
| B, idle | + the client's silence timeout stays raised | full | 92, 412 | 18.4, 5.5 | 0 |
| B, idle | + every process restricted to 8 cores, in overlapping ranges | full | 37, 241 | 23.4, 5.8 | 0 |
| B, idle | **The two kept changes only;** default options, 60 s warm-up, 60 s measured | full | 133, 648 | 19.2, 5.7 | 0 |

Machine A's host delayed its cores by 193 s in the first run, 50 s in the second and at most 8 s in the others, so part of the
gain in the first three rows may be the host's.

One full-size `mass-view-change` (99911a2, seed 1) held the full rate with no failed operation, expired session or history violation.
It **failed** one check: 2 unaffected groups changed view or epoch during the kill and rejoin. The failover p99 was 2,132 ms after the
kill and 2,109 ms after the pause, against targets of 100 and 500 ms; all groups served after 1,856 and 1,328 ms. Where that time goes was
not analysed. Saturation alone gives a p99 of 650 ms, and it raises the clients' and the failure detector's timeouts.

### Kept

- **C1 only for nodes on an oversubscribed machine** (`LocalNode`). C2 threads used 13.1 cores after the warm-up, three times
  the figure seen under contention, and the loops meanwhile ran profiling code. The cost is slower code: in `forlane-small` the replica
  loops used 1.56 cores of user time with C1 and 1.08 with C2. The server's own default is unchanged. Generators keep C2, with which
  their user time is 2.5 cores instead of 4.5.
- **The client's silence timeout** fell back to 100 ms every 10 s. Keeping it raised cut new connections from 1,650 a second to 14-350.
  Its gain in latency is not separated from the machine becoming idle. The cost: after long delays, a paused primary is probed later.

### Not kept

- **Pacing the WAL or the loops.** Under saturation a loop already waits 2 ms for a core, which batches as much. The WAL pacing saved
  0.2 cores, and would delay writes on an idle node.
- **A larger initial heap and huge pages** removed the collector's page faults (7,000 a second), but saved no measurable CPU, and
  would distort the memory figures.
- **Affinity.** The guest kernel leaves 4-5 cores idle, evenly spread, while about 70 threads are runnable. Five layouts applied in
  turn to one run gave a p50 of 28-91 ms and a p99 of 263-530 ms; one core per generator had the best p50. The recovered cores went to
  smaller batches. It is the most promising setting, but the layouts' ranges overlap, and it is specific to this kernel.
- `nice 5` for the nodes and `SCHED_BATCH` for the loops lowered no latency. That run, with 5 cores taken by other work, had 78 view
  numbers, so a saturated cluster still makes false suspicions.
- A wrong guess: that wake-ups dominate. At this load a replica loop is scheduled only about 320 times a second.

### CPU against the roofline

The idle run with a p99 of 412 ms:

| Threads | User, system (cores) | µs per operation |
|---|---|---|
| Replica loops | 8.2, 5.2 | 92 |
| Generator loops | 2.5, 2.8 | 36 |
| WAL writers (25,000 disk writes/s, 181 MB/s) | 1.2, 1.0 | 15 |
| Control loops | 1.3, 0.4 | 12 |
| Collectors, compilers and checkpoints | 1.0, 0.6 | 11 |

The machine carries 708,000 TCP segments a second. At 7-11 µs each their roofline is 5-8 cores, and the loops' system time is 8.0, so the
kernel's share is near its limit: each of the 40,000 client connections carries 4 requests a second, which cannot be batched. The
headroom is in user time. Its profile is flat (virtual call stubs 6%, key search 4%, G1's barrier 3%), which suggests C1 code on cold caches.

Latency follows from fair scheduling. A runnable thread gets about 0.35 cores; the generator loops need that much and the busiest
nodes 0.5, so these queue while the light nodes run small batches. Collector pauses of 20-50 ms every 3 s in nodes and generators would
by themselves exceed the p99 target.

## Second round: scheduling

A profile of the first round's state was flat again, and a control loop spent about 400 µs per message, on cold C1 code. But the queues
were not where the CPU went: the 16 generator loops were runnable all the time at 0.38 cores each, while 3-4 cores stayed idle.

To compare settings within one run, the loops and the WAL read their pacing from a shared file, and a script changed it and the
affinity every 8 s. Each cell is **one** window of 4.5 s. Builds ran beside all of them at idle priority and took 1-4 cores.

| Scheduling groups | Compiler | Loop pacing | Cores | Read p50, p99 (ms) | Replica loops: running, waiting (cores) |
|---|---|---|---|---|---|
| One, default weight | C1 | None | Shared | 133, 648 (first round) | |
| The same | C2, 90 s of warm-up | None | Shared | 68-118, 338-553 (six windows) | 12, 41 |
| The same | C2 | 4 ms | Shared | 146, 952 | 13, 16 |
| One, weight raised by `nice -20` | C2 | None | Shared | 22, 126 | 16, 33 |
| The same | C2 | None | 22 for nodes, 10 for generators | 8, 87 | 15, 37 |
| The same | C2 | 3 ms, WAL 6 ms | The same | 9, 44 | 14, 11 |
| The same | C2 | 5 ms, WAL 6 ms | The same | 13, 54 | 12, 7 |
| **One per process** | C2 | None | Shared | 6, 36 | 15, 30 |
| The same | C2 | 3 ms | Shared | 7, 27 | 10, 5 |
| The same | C2 | **By the wait for a core,** up to 3 ms | Shared | 5, 35-39 | 12, 9 |
| The same | C2 | The same | 22 and 10 | 5, 56 | 11, 8 |

- **The idle cores came from the autogroup.** All processes shared their shell's scheduling group, whose weight of 1,024 was spread over
  32 cores. I found it by accident, when I raised the group's weight to keep builds from disturbing a run. `setsid` gives each process its
  own group without any privilege, as a service manager does. This is a property of the test set-up, not a faster product. Its cost:
  a process with several busy threads gets one share, which slows a starting node (`recovery-time.md`).
- **C2** finishes within the warm-up of 60 s, for about 650 core-seconds. At equal batches the replica loops then need 4.6 cores of user time
  instead of 8.3. The first round's "minutes" were the collapse that the compilers caused, not their work.
- **Pacing by contention** (`LoopPacer`) saves 3 cores and shortens the run queue; the first round's 500 µs were too short to matter. The
  limit was later raised to 10 ms with a faster response, for the bursts of a failover. That raised the p50 and was not measured by itself.
- **Not kept:** affinity, which gains nothing once the groups are separate, and collapsed with one core per generator process; pacing of the
  WAL (0.7 cores for 3 ms per write) and of the control loop (at most 0.3 cores); 32 generator loops, which cost 1.5 cores more.

The floor, with every loop fully batched, is about 21 cores, 9 of them in the kernel, and the branch-pruning options of `failover.md`
add about 3. A p99 of 5 ms needs unpaced loops with a core free at each wake-up; unpaced, they alone took 15 cores and waited for 30. So this
machine cannot meet the target with this design. `../decisions/read-rounds.md` has the one alternative that changed the p50, leases.

### Old against new, alternately

`bench forlane --duration 15s` on an otherwise idle 32-core VM. All six runs held the full rate without a failed operation, a view change
or a violation. The host delayed the first run's cores by 84 s. The difference includes the change of the test set-up.

| | 2dbb151 | 7cd8c6c |
|---|---|---|
| Read p50 (ms) | 163, 94, 98 | 10.3, 10.7, 9.4 |
| Read p99 (ms) | 877, 425, 411 | 32, 33, 34 |
| Write p99 (ms) | 899, 448, 433 | 42, 43, 45 |
| Node cores | 19.8, 20.3, 20.2 | 17.5, 18.0, 18.3 |

Against the tag `baseline`, with `--warm-up 60s`. Each commit has its own test set-up. The host delayed the first pair's cores by 1,105 and 141 s,
so that pair is no fair comparison.

| | 42d2e6b | e492bc6 |
|---|---|---|
| ops/s | 82,165, full, full | Full in all |
| Read p50 (ms) | 10,093, 55, 27 | 16, 11, 9 |
| Read p99 (ms) | Infinite, 456, 201 | 84, 31, 23 |
| Write p99 (ms) | Infinite, 465, 208 | 94, 42, 33 |
| Node cores | 17.6, 20.2, 20.4 | 15.9, 17.7, 17.8 |

Two later comparisons with the tag, each alternating on its own VM. In the second, both sides became slower from pair to pair, so it does not show whether
standby connections cost latency.

| Read p99 (ms) | `baseline` | New |
|---|---|---|
| c04b989 | 217-235 | 25-39 |
| 34dcaea | 95, 423, 892 | 34, 45, 55 |
