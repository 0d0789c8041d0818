# Capacity

Unless noted, figures are `bench capacity` on a quiet 32-core VM (AMD EPYC), nodes pinned to 4 cores each, with 12 or 15 s of
warm-up and steps of 2 s. Each variant of a sweep ran once, and short steps make the p99 noisy: trust only large differences.

## First round

### Roofline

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

### Collectors, at 04ff6bc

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

### Changes

| Change | Gain by itself |
|---|---|
| The log and the history are parallel arrays, so a write leaves two objects and not four; busy groups share a history budget; the WAL has its own aligned buffer | Measured only together, and across two VMs: saturated 855,000 to 1,092,000, median pause 16 to 15 ms |
| `LoopPacer`: above 15,000 frames/s a loop's iterations are up to 0.4 ms apart | Nodes use 7.1 cores at 313,000 ops/s instead of 10.0 at 286,000 (Shenandoah, 3 loops). With G1 it saves as much CPU but does not raise the rate at p99 10 ms, and it adds up to 3 ms to the p99 at moderate rates. With one core per node it saved under 10% and gave no consistent latency. |
| The benchmark uses the product's 3 loops on 4 cores, not 4 | 5.0 cores instead of 6.6 at 87,000 ops/s; saturated 1,135,000 against 919,000 |

### Second sweep, at 300f378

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

### Old against new, alternately

This VM's host was contended: its CPUs waited 120 to 210 s in each run of 42 s. The searches were cut off early.

| | 04ff6bc | c1c4f74 |
|---|---|---|
| Saturated ops/s | 699,000, 571,000, 645,000 | 590,000, 626,000, 656,000 |
| Highest rate that passed | none, 20,000, 22,000 | 41,000, 64,000, 22,000 |
| Node cores at 157,000 to 192,000 ops/s | 9.5, 8.4, 8.4 | 6.0, 6.7, 6.9 |

So the saving in CPU time is confirmed, and the sweeps' gain in saturated throughput is not. One run of `capacity-single`
at c1c4f74 on that VM saturated at 460,000 ops/s on 3.5 cores, and passed 95,000 at p99 10 ms.

## Second round: remove what survives a young collection

**Problem.** At 1,000,000 ops/s each node keeps about 100 MB and 340,000 objects a second for several seconds: log entries
and superseded records. G1's median pause was 15 ms, and the rate at p99 10 ms was 121,000 ops/s.

### Designs

| Design | Commit | What it removes | Cost |
|---|---|---|---|
| The committed log and the history are `PackedDeque`s: bytes in 8 KiB heap chunks from one pool | b124e25 | Two objects per write. A reused chunk is old, so it is never copied. | One more copy per entry; reading a change copies it |
| The pool keeps what was used in the last 10 s, not 16 MiB | d0efcc4 | Chunks allocated anew because all groups compact at the same moment | Up to an eighth of the heap, for 20 s after a burst |
| A put overwrites a record of at most 1 KiB whose length and session are unchanged | 407e158 | The new version of each key written since the last collection | Reads copy such records. No gain if lengths vary; `capacity` has one length, `forlane` does not. |
| A plain put's cached result is its revision | 3aba5d9 | Two objects per active client and namespace | |
| Tenuring threshold 1; marking starts at a fixed 75% | d59cc69 | Marking cycles | A heap that has grown shrinks later |
| A direct-mapped hash cache before the key tree | 957b956 | Cache misses of the search | At most 8 B per key and 512 KiB per namespace |

The chunks are on the heap because the pool already stops the copying, while a chunk that is never returned, after a failed
replica or an abandoned snapshot, is still collected. Off the heap each of those paths would be a leak or a use after free.
`GroupLog` reads the replica's packed entries instead of keeping a second copy, which would have doubled the log's memory.

### Gains

One run each, in the order of the work. Lines separate VMs; compare only within a block. THP is `-XX:+UseTransparentHugePages`,
and "t1" a tenuring threshold of 1. The p99 is the higher of reads and writes, in ms, at thousands of ops/s.

| Variant | Saturated ops/s | Pause: median, p90 (ms) | p99 at rate |
|---|---|---|---|
| Before (first round) | 1,117,000 | 15 | 10 at 121 |
| | | | |
| Packed; the VM's first run | 596,000 | 12.3, 37 | 11 at 119, 31 at 476 |
| + THP, t1 | 1,143,000 | 8.8, 21 | 12 at 400, 19 at 571 |
| + puts in place | 1,287,000 | 5.6, 26 | 15 at 450, 25 at 644 |
| + pause goal 5 ms, 512 MB initial heap | 1,111,000 | 4.2, 7.6 | 12 at 388, 16 at 555 |
| Packed, Shenandoah, THP | 341,000 | 0.06, 0.4 | 5 at 272, the highest rate tried |
| Packed, in place, ZGC | 1,217,000 | not logged | 10 at 609; over 1% failed at 729 |
| Packed, in place, Parallel, THP, t1, 256 MB young | 1,466,000 | 5.9, 7.8 | 9 at 512, 14 at 879 |
| | | | |
| + sized pool and compact results; THP, t1; the VM's first run | 834,000 | 6.0, 24 | 8 at 300, 106 at 600 |
| The same code, no options | 1,279,000 | 4.7, 7.8 | 7 at 300, 17 at 600 |
| THP, t1, pacing up to 0.15 ms instead of 0.4 | 1,337,000 | 3.9, 6.6 | 6 at 300, 10 at 600 |
| THP, tenuring threshold 0, pause goal 8 ms | 1,357,000 | 4.0, 8.2 | 7 at 300, 11 at 600 |
| ZGC | 888,000 | not logged | 10 at 450; over 1% failed at 600 |
| | | | |
| + marking at 75%, pause goal 10 ms; THP, t1 | 1,257,000 | 3.6, 4.9 | 10 and 11 at 600, 15 and 17 at 750 |
| The same without THP, with 22 generator threads instead of 16 | 1,340,000 | 3.5, 4.2 | 8 and 11 at 600, 11 and 13 at 750 |
| With THP, 22 threads, pacing up to 0.1 ms | 1,323,000 | 3.7, 5.7 | 11 and 11 at 600, 12 and 19 at 750 |
| The same, pacing up to 0.2 ms, 60% of the heap kept free | 1,019,000 | 3.8, 5.9 | 8 and 8 at 600, 10 and 19 at 750 |

- The sized pool and the compact results were measured only together. Packing alone has no clean run with default options.
- With the adaptive threshold every third pause began a marking cycle, and remark and mixed pauses took 5 to 7 ms. With the
  fixed one no cycle ran during the steps, and a collection copies about 2 MB.
- The lookup cache, in three alternating runs of `KeyTree.get` on 100,000 keys on an 8-core VM: 431, 870 and 911 ns became 278,
  274 and 259 under Zipf 0.99; 642, 1,001 and 647 became 389, 777 and 515 for uniform keys. The search had been 30% of the
  busy loop in `capacity-single`.
- On `forlane`'s data (mixed sizes, 7,000 ops/s, one core per node) the median pause fell only from 17 to 14.5 ms.

**Wrong guesses.** THP and more generator threads gained nothing that the noise does not explain. The worst pauses were not
copying: one of 35 ms moved 11 MB, and runs whose heap grew past 3 GB had pauses of up to 170 ms. The first run on each VM was
slow in the same way, so the likely cause is the first touch of memory that the host has not mapped yet.

### Current values on the heap or off it

683dcce keeps values in direct slabs with a free list per size class, and a stub with the key in the tree; 8dfb890 removes it.
The runs alternated. "Mixed" is `capacity` with `"value_bytes": 0`, which is `forlane`'s distribution of sizes.

| Values | Store | Saturated ops/s | Median pause (ms) | Largest heap (GB) | p99 (ms), two steps per run |
|---|---|---|---|---|---|
| Mixed, 300,000 ops/s | Heap | 919,000; 710,000; 936,000 | 8.7; 9.0; 10.4 | 2.1; 2.4; 2.0 | 6, 9; 20, 45; 15, 11 |
| | Off-heap | 840,000; 863,000; 838,000 | 4.1; 4.7; 4.8 | 1.4; 1.3; 1.4 | 7, 9; 19, 10; 13, 9 |
| 256 B, 600,000 ops/s | Heap | 1,296,000 | 3.2 | 1.2 | 11, 14 |
| | Off-heap | 1,184,000 | 3.6 | 1.2 | 18, 13 |

With mixed sizes, off-heap values halve the pause and need a smaller heap. Their p99 is slightly better, within the noise,
and their median saturated rate 9% lower. With one size they gain nothing. The heap stays, because this off-heap store also
copies every value that a scan or a comparison visits, up to 1 MiB each, and never frees a slab after values shrink or are
deleted. A store that fixes both is the next step for workloads with mixed sizes.

`bench forlane-small --duration 10s` at 683dcce agrees. The two alternated on 8 cores, while other measurements used the other 24 for most of the time. The full
`forlane` was not run with off-heap values.

| Values | Read p99 (ms) | Write p99 (ms) | Node cores |
|---|---|---|---|
| Heap | 9.8; 14.7; 4.8 | 14.5; 16.8; 5.4 | 3.9; 3.8; 3.6 |
| Off-heap | 18.5; 16.1; 4.9 | 22.4; 17.8; 5.7 | 3.7; 4.2; 3.9 |

### The collector

G1 stays the default. The last two columns are 15 nodes started at once on 8 cores, and their RSS after 40 s without load.

| Collector | On `capacity` | Until all listen | Idle RSS (MiB) |
|---|---|---|---|
| G1 | Above | 5.7 s | 117-132 |
| ZGC | No better than G1 once pauses are 4 ms; both runs had a step in which over 1% of operations failed, cause unknown | 6.8 s | 137-166 |
| Shenandoah | Filled its 4 GB; its one saturated rate was a quarter of G1's, probably from first touches | 5.6 s | 134-159 |
| Parallel | The highest saturated rate, but it collects the old generation in one pause that grows with the state | not run | not run |

### Memory

Three nodes with one core and 1 GB of heap each, every node holding all data. `jcmd PID GC.class_histogram` gave the live heap
after 25, 50 and 75 s of load. Direct buffers were 8 to 9 MB in each sample.

| Load | Keys and values | Live heap (MB) | RSS (MiB) |
|---|---|---|---|
| `forlane-small` on 3 nodes at 7,000 ops/s, 2dbb151 | About 200 MB | 300, 323, 345 | 972-979 |
| The same at 957b956 | About 200 MB | 340, 331, 344 | 1,016-1,068 |
| `capacity` at 30,000 ops/s, 957b956 | 26 MB | 168, 233, 202 | 491-640 |

Packing saves objects, not bytes. The log is the part that can break the bound of twice the data: a checkpoint is due when the
log is 0.75 to 1.25 times the last one, so a single large namespace should peak at about 2.3 times (computed, not measured).
Halving that threshold would double the checkpoint writes, which share the disk with the WAL; it was not tried.

### The search

The old search stopped at 1.1 times the saturated rate, which capped ZooKeeper, and one slow step capped it for good. It now
raises the rate until one fails, and the majority of three steps decides each rate. Repeating only failed steps would have been
cheaper, but reports the better of two.

### Result, and the distance to the roofline

Three runs of 9561d9b, alternating with `baseline`, gave 442,000 to 570,000 ops/s at p99 10 ms against 97,000 to 121,000, and
1,089,000 to 1,257,000 saturated ([peers.md](peers.md#second-comparison)). That is below the sweeps' best runs. The build also
has the compiler options of [failover.md](failover.md), whose cost is [below](#the-cost-of-the-compiler-options). `capacity-single` rose from
135,000 to 293,000 at the limit; its saturated rate did not rise, so the lookup cache shows no gain end to end.

Saturated, an operation costs 7.9 to 8.9 µs of server CPU, against 11.7 in the first round and a roofline of about 4. A profile
under heavy load, taken before the compact results and the lookup cache:

| Part | Share of the nodes' CPU |
|---|---|
| Event loops | 82% |
| - Executing writes on three replicas | 19% |
| - Answering confirmed reads | 12% |
| - The end of an iteration: Prepare, WAL submission, socket writes | 17% |
| WAL thread | 6% |
| Compiler | 4% |
| Checkpoints | 3% |
| Garbage collector | 3% |

The largest single frames are wake-ups in the kernel (8%), array copies (4%) and the tree search (4%); no other exceeds 1.3%.
Allocation is as flat, and most of it is protobuf's messages and builders, so it was left alone. The three loops of a node were
about 85% busy, so even the saturated rate is below the target of 1,450,000. At the latency limit the median is already 2.5 to
3 ms, with a tail that is equal for reads and writes. It is therefore not the disk; that the other threads preempt the loops on
4 cores is a guess.

Not built: executing reads and puts from their bytes, without protobuf objects; connections on the loop of their group, which
would remove two hand-overs from two thirds of the requests; reads of one namespace on several loops, since one loop limits
`capacity-single`.

## The cost of the compiler options

Nodes run with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` for the sake of [failover](failover.md). At 68be89b they alternated
with the JVM's defaults of 100 and 4, set by `--node-jvm-option`, after 100 GB of the VM's memory had been touched. The generators kept 0.
Each row is two runs: `bench capacity --warm-up 20s --duration 10s`, stopped after its saturated step and so without a history check, and
`bench capacity --rate 400000 --warm-up 24s --duration 10s`. No operation failed, and the latter had no view change or violation.

| Trap limits | Saturated ops/s | Node cores there | At 400,000 ops/s: node cores | Read p50, p99 (ms) | Write p50, p99 (ms) |
|---|---|---|---|---|---|
| 0, 0 | 1,190,000 | 9.6 | 9.27 | 2.2, 12.1 | 3.0, 12.6 |
| 100, 4 | 1,370,000 | 9.8 | 8.90 | 1.7, 8.4 | 2.5, 10.0 |
| 0, 0 | 1,297,000 | 9.7 | 9.02 | 2.0, 7.8 | 2.7, 9.4 |
| 100, 4 | 1,512,000 | 9.7 | 8.66 | 1.7, 7.3 | 2.4, 8.3 |
| 0, 0 | 1,249,000 | 9.7 | 9.07 | 1.9, 8.2 | 2.6, 10.1 |
| 100, 4 | 1,413,000 | 9.7 | 8.85 | 1.7, 8.8 | 2.4, 12.0 |

**The options cost 13%, 14% and 12% of the saturated rate,** and the ranges do not overlap. At the fixed rate they cost 2% to 4% more CPU
and 0.2 to 0.5 ms of the p50; the ranges of the p99 overlap. The rate at p99 10 ms was not searched. The options stay, because failover
matters more than throughput, although their gain there rests on single runs.

## G1 against ZGC on `forlane`

The guess was that G1's pauses cause much of `forlane`'s p99: in 12 s the 60 nodes paused 170 to 194 times, for a median of 15 ms and at
most 31 to 61 ms. `bench forlane --duration 15s [--node-jvm-option=-XX:+UseZGC]` ran alternately at 68be89b, with `-Xlog:gc` and a maximum
heap of 1 GB, on another VM with touched memory. All runs held 145,000 ops/s with no failed operation, view change, expired session or
violation, and ZGC logged no allocation stall. "Host delay" is how long the VM's cores waited for the host's, in total over the run.

| Collector | Read p50, p99, p99.9 (ms) | Write p50, p99 (ms) | Node, generator cores | Machine's used memory (GiB) | Host delay (s) |
|---|---|---|---|---|---|
| G1 | 18.0, 56, 82 | 30.2, 80 | 16.0, 6.9 | 44 | 172 |
| ZGC | 12.9, 41, 67 | 20.0, 57 | 17.4, 6.8 | 66 | 12 |
| G1 | 11.1, 36, 76 | 17.3, 47 | 17.9, 7.0 | 44 | 2 |
| ZGC | 12.5, 43, 91 | 19.3, 57 | 18.3, 7.0 | 67 | 2 |
| G1 | 11.6, 36, 68 | 18.2, 48 | 17.7, 7.0 | 45 | 2 |
| ZGC | 15.7, 48, 89 | 24.3, 65 | 17.4, 7.0 | 67 | 7 |

**G1 stays.** ZGC's read p99 was 0.74, 1.20 and 1.32 times G1's, so it was lower only beside the run that the host disturbed, and it needs
22 GiB more memory. On this saturated machine, removing the nodes' pauses does not lower the p99.

## With flat requests, against d79eefa

`bench capacity --duration 2s --warm-up 10s`, alternately on one 32-core VM, each commit with its own client. The first run of 5f37e83 had 1.3 stolen cores.

| Thousands of ops/s | d79eefa | 5f37e83 |
|---|---|---|
| At p99 10 ms | 378, 483, 571 | 182, 371, 337 |
| Saturated | 931, 1,029, 1,075 | 803, 1,032, 940 |

The rate at 10 ms has fallen, and the cause is not known. The last passing steps had a p99 of only 4-6 ms, and the runs had 7-13 view changes without a fault,
so single events may end the search early. d79eefa reached 407-674 on other VMs.
