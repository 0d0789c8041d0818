# The cost of separate, mostly idle clients

**Problem.** `forlane-dense` uses 13 server cores, or 90 µs per operation, against a target of 6 cores, or 41 µs. Its busy loops are the known
cause of the [steady tail](steady-tail.md).

**Result.** Spacing the WAL's syncs saves 5-10% of the CPU time. Nothing else that was tried gained anything, and no variant lowered the p99.
**The targets are missed, and batching cannot meet them:** with one loop per node and iterations 3 ms apart, an operation still cost 74% of what it does by default.

## Method

Three nodes share 4 or 5 cores of an 8-core VM (AMD EPYC), and the generator has the others. The workload is `forlane` with 60 namespaces, 1,500
workers, 6,600 sessions and 24,000 ops/s. With one loop per node, a loop has nearly the rate of one in `forlane-dense`. Unless noted, the variants alternated in
steps of 5 or 6 s within one run. CPU time is that of all three nodes without the compiler. These VMs need more time per operation than the 32-core
one, and counting system calls adds some, so compare only within a table. `forlane-dense` itself was not run again.

## What batching can remove

One run per loop count, with 90 namespaces, 2,200 workers and 36,000 ops/s. The generator shared one of the nodes' cores. Counts are per operation.

| Loops | Interval of iterations | CPU (µs) | `sendto` | `recvfrom` | Loop wake-ups by other threads | Syncs | Context switches | Packets |
|---|---|---|---|---|---|---|---|---|
| 3 | `LoopPacer` | 103-111 | 1.45 | 1.39 | 0.00 | 0.07 | 0.39 | 2.27 |
| 3 | `LoopPacer` without its contention rule | 110 | 1.63 | 1.44 | 0.10 | 0.07 | 0.49 | 2.47 |
| 3 | 1 ms | 114 | 1.55 | 1.45 | 0.00 | 0.08 | 0.48 | 2.32 |
| 3 | 3 ms | 94 | 1.39 | 1.36 | 0.00 | 0.07 | 0.34 | 2.06 |
| 1 | `LoopPacer` | 90-92 | 1.48 | 1.35 | 0.00 | 0.10 | 0.37 | 2.26 |
| 1 | 3 ms | 81 | 1.29 | 1.26 | 0.00 | 0.04 | 0.17 | 1.91 |

About 1.25 sends per operation do not depend on the interval. That matches the clients' responses, watch events and renewals, each on a socket of its own.

| Part of a node's profile, with 3 loops and 0.5 ms | Share |
|---|---|
| `sendto`, which on loopback includes the delivery and the receiver's wake-up | 21% |
| `recvfrom`, `epoll` and the pacer's sleep | 11% |
| Netty around these calls | 10% |
| Parsing and admitting requests, and answering reads | 12% |
| Executing writes | 9% |
| The WAL thread; the disk's interrupts | 8%; 3% |
| Encoding, decoding and dispatching all replication messages, and queueing WAL records | 7% |
| The collector | 6% |
| Ticks | 4% |
| Checkpoints | 1% |

That profile precedes the changes below. The last one, with one loop, spaced syncs and the two designs that were then removed, had 26% in `sendto`, 5.5% in
`recvfrom`, 10% in executing writes and 11.5% in the WAL.

The roofline, a skeleton with the same messages and syncs, needs 57 µs with separate clients, on another machine. That is already above the target, and a node
here needs about 100. The loops spend over 40 µs per operation in user mode, against 8-11 under `capacity` on the same VMs, and no Java
method has over 1.5% of the samples. Cache misses are the probable cause; they were not counted.

## Spacing the syncs

A sync costs the WAL thread over 100 µs of CPU time here. `SyncPacer` starts syncs 1.5 ms apart while about 16 or more groups append 2,000 or more records a
second. It leaves out writers of a few groups, which may wait for each write, and it stops for 50 ms after an append with metadata, as in a view change.

| Syncs | Per operation | CPU (µs) | WAL thread (µs) | Read p50 (ms) | Write p50 (ms) | Read p99 (ms) |
|---|---|---|---|---|---|---|
| Back to back | 0.16-0.20 | 128, 128, 128, 126 | 21-22 | 2.7, 2.4, 2.0, 1.9 | 3.7, 3.5, 2.8, 2.9 | 21, 36, 29, 23 |
| **Spaced** | 0.08 | 121, 119, 121, 113 | 14-17 | 1.9, 1.6, 1.7, 1.4 | 3.6, 3.2, 3.4, 2.9 | 31, 34, 27, 20 |

A write can wait up to 1.5 ms longer. A fixed interval of 1.5 ms saved under 3% on `capacity` at 250,000 ops/s. Its effect on the highest rate at a p99 of 10 ms was not measured.

## What gained nothing

| Design | Measurement |
|---|---|
| One read round per peer, and a limit on the rounds in flight | See [../decisions/read-rounds.md](../decisions/read-rounds.md#one-round-per-peer) |
| Pinning each busy loop to its current core, until it has to wait for that core (b2a2c44, since removed) | Within one run it looked good: 96-108 µs against 107-113. In separate, alternating runs it needed 102, 99 and 105 µs against 102, 100 and 103, and the read p99 was 36, 26 and 31 ms against 25, 23 and 35. The loops' user time fell by a tenth, and their kernel time rose. The p50 fell by 0.1-0.3 ms in the two undisturbed pairs. Three loops of one node on four cores of its own were not measured. |
| `SCHED_BATCH` for the WAL, checkpoint, compiler and refinement threads | 118, 125 and 117 µs against 121, 123 and 126, with no lower latency |
| Iterations 0.6 ms apart | 2-10% less CPU time, and 0.8-3.6 ms more at the median |
| G1 cards of 128 bytes | 113-127 µs against 122-124, in one run each |

**Wrong guesses.** I expected the messages between nodes to be most of the sends, and wake-ups between loops to matter. The former are a seventh, and a paced loop needs none of the latter.
CPU time is also a poor measure of a loop: it was 65-85% busy at every rate tried, because any time saved shortens its iterations and so its batches.

## Not built

- **One Prepare, acknowledgement and WAL record per peer and iteration.** The messages already share one write per peer, and the records one sync. Merging them could save only a part of the 7% above.
- **Checkpoints without the history.** All checkpoint work is 2-9% of `capacity`'s CPU time, which does not justify a format in which a checkpoint depends on earlier files.
  A checkpoint now writes the history from one reused buffer. The copies that this avoids were 18% of a saturated node's allocation; the gain in time was not measured.
