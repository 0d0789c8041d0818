# Capacity

All figures are `bench capacity` on a quiet 32-core VM (AMD EPYC), nodes pinned to 4 cores each, with 15 s of warm-up
and steps of 2 s. Each variant of a sweep ran once, and short steps make the p99 noisy: trust only large differences.

## Roofline

The target of 1,450,000 ops/s on 12 cores allows 8.3 µs per operation over all replicas, with no slack. The state machine
needs 0.83 × 1.5 µs for reads and 0.17 × 3 replicas × 2.5 µs for puts, 2.5 µs in all. Fully batched messages add about
0.7 µs for the client's pair, and a write's 4 replication messages 0.5 µs on average. That is about 4 µs, or 3,000,000 ops/s.

At 04ff6bc the saturated cluster used 11.7 µs: event loops 7.6 in user mode and 3.0 in the kernel, G1 1.8, the WAL 0.9
(sampled over a slightly different window). The profile of the loops is flat. On one core per node, the largest entries
were the key tree (5% of all samples, cache misses), parsing requests (3%) and array copies (3%); G1 had 27%.

Saturation is not what limits the figure at p99 10 ms, which was a twelfth of it. Two things do:

- **Pauses.** Every write leaves a log entry and a superseded record that live for seconds, so a young collection copies
  nearly all that was written since the last one. G1's median pause was 16 ms, and a read needs two nodes.
- **No idle core at any rate.** At 58,000 ops/s the nodes used 7.4 cores, and at 235,000 they used 9.9: each frame woke a
  loop and cost its own system calls. The collector, the compiler and the WAL then preempt a loop for milliseconds.

## Collectors, at 04ff6bc

THP is `-XX:+UseTransparentHugePages`.

| Options | Saturated ops/s | At p99 10 ms | Median pause | Collector cores |
|---|---|---|---|---|
| G1, the default | 855,000 | 68,000 | 16 ms | 1.5 |
| G1, THP, pause goal 5 ms, tenuring threshold 0, 2 GB initial heap | 917,000 | 173,000 | 11 ms | 2.4 |
| Parallel, THP, 3 GB initial heap | 1,291,000 | 53,000 | 38 ms | 1.3 |
| ZGC | 792,000 | 191,000 | not logged | 3.2 |
| Shenandoah, generational, THP | 675,000 | 244,000 | 0.06 ms | 3.0 |
| Shenandoah, THP | 922,000 | 229,000 | 0.05 ms | 2.5 |

The generators used at most 8.5 of their 20 cores in every step, so they were not the limit.

A first comparison with one core per node said little: the JIT compiler took up to half of that core for 30 s.

## Changes

| Change | Gain by itself |
|---|---|
| The log and the history are parallel arrays, so a write leaves two objects and not four; busy groups share a history budget; the WAL has its own aligned buffer | Measured only together, and across two VMs: saturated 855,000 to 1,092,000, median pause 16 to 15 ms |
| `LoopPacer`: above 15,000 frames/s a loop's iterations are up to 0.4 ms apart | Nodes use 7.1 cores at 313,000 ops/s instead of 10.0 at 286,000 (Shenandoah, 3 loops). With G1 it saves as much CPU but does not raise the rate at p99 10 ms, and it adds up to 3 ms to the p99 at moderate rates. With one core per node it saved under 10% and gave no consistent latency. |
| The benchmark uses the product's 3 loops on 4 cores, not 4 | 5.0 cores instead of 6.6 at 87,000 ops/s; saturated 1,135,000 against 919,000 |

## Second sweep, at 300f378

| Collector | Loops | Other | Saturated ops/s | At p99 10 ms | Node cores there |
|---|---|---|---|---|---|
| G1 | 4 | no pacing | 1,092,000 | 103,000 | 8.6 |
| G1 | 4 | | 919,000 | 87,000 | 6.6 |
| **G1, the default** | 3 | | 1,135,000 | 88,000 | 5.0 |
| G1, THP, pause goal 6 ms, tenuring threshold 0, young size from 1% | 3 | | 1,113,000 | 153,000 | 5.9 |
| ZGC | 3 | | 1,036,000 | 275,000 | 7.0 |
| Shenandoah, THP | 3 | | 1,135,000 | 458,000 | 7.9 |
| Shenandoah, THP | 3 | no pacing | 1,039,000 | 277,000 | 9.7 |
| Shenandoah, THP | 3 | io_uring | 1,129,000 | 300,000 | 7.6 |

One bad step caps a bisection: the ZGC and io_uring runs each had one, in writes only, and had a p99 of 13 ms at about
600,000 ops/s, as Shenandoah on epoll had. io_uring loads and works, but used the same CPU time, so epoll stays. The
sweeps ended each run before its history check.

## Old against new, alternately

This VM's host was contended: its CPUs waited 120 to 210 s in each run of 42 s. The searches were cut off early.

| | 04ff6bc | c1c4f74 |
|---|---|---|
| Saturated ops/s | 699,000, 571,000, 645,000 | 590,000, 626,000, 656,000 |
| Highest rate that passed | none, 20,000, 22,000 | 41,000, 64,000, 22,000 |
| Node cores at 157,000 to 192,000 ops/s | 9.5, 8.4, 8.4 | 6.0, 6.7, 6.9 |

So the saving in CPU time is confirmed, and the sweeps' gain in saturated throughput is not. One run of `capacity-single`
at c1c4f74 on that VM saturated at 460,000 ops/s on 3.5 cores, and passed 95,000 at p99 10 ms.

## Choice, and what remains

The targets are missed. G1 stays the default, although Shenandoah is clearly better on this workload: it filled the
4 GB heap with about 800 MB live, and neither the fault scenarios nor 60 nodes on one machine have run on it.
`server.options` says how to select it.

Not built: packing committed log entries and history into large arrays or off the heap, which would remove most of the
collector's work and is the way to short G1 pauses; one read round per peer instead of one per group; a flat encoding
of requests.
