# How alternative designs were compared

**Problem.** Most alternatives differ by a few percent, and two runs of one build differ by more. A `forlane` run also spends two
minutes on set-up and warm-up.

**Choice.** bee5795 has every alternative behind a system property, and 1ad0b53 removes them. Where possible, the running nodes switch
designs, so that all share one placement, one heap and one JIT state. The warm-up cycles through the designs. Each round then measures
them in random order, with 1.5 s between windows. At bee5795:

```sh
VIEWSTAMP_JAVA_OPTIONS="-Dviewstamp.sweep=base,all,lease -Dviewstamp.sweep.rounds=4 -Dviewstamp.variant.file=/tmp/variant" \
  bin/viewstamp-test bench forlane --warm-up 70s --duration 3s --node-jvm-option=-Dviewstamp.variant.file=/tmp/variant
```

A design that is fixed at start-up needs runs of its own, with `--node-jvm-option=-Dviewstamp.variant.NAME=true`.

| Workload | Machine | Windows per design |
|---|---|---|
| `forlane`, 145,000 ops/s | 32-core VM (AMD EPYC) | 4 of 3 s |
| `capacity --rate 600000` | The same kind | 3 of 2 s |
| `forlane-small`, 14,500 ops/s | 8-core VM, with the same prototypes on a slightly earlier commit | 5 of 3 s |

A cell is the median, then the range; cores are those of all nodes. No operation failed in any window, and no history had a violation.

The entries: [read-rounds.md](read-rounds.md), [../experiments/prepare-fan-out.md](../experiments/prepare-fan-out.md), [write-ahead-log.md](write-ahead-log.md),
[replication-encoding.md](replication-encoding.md), [../experiments/io-uring.md](../experiments/io-uring.md) and [placement.md](placement.md).

**Limits.**
- The hosts delayed the 32-core VMs' CPUs by 175 s in a run of 353 s and by 125 s in one of 165 s. The latency of `forlane` fell by more
  than half from the first round to the third for the unchanged design. Overlapping ranges show no difference.
- One collector pause can set the p99 of a short window.
- All traffic is on loopback, which understates the gain of a saved round trip.

**What failed.**
- CPU time does not compare designs on a saturated machine. With 15 nodes and a quarter of `forlane` on 8 cores, every design used
  5.4-6.0 cores, even one without read rounds: freed time went to smaller batches, and only the latency changed.
- Saturated `capacity` with one core per node gave 132,000-195,000 ops/s for the unchanged design, too wide a range to rank anything.
  Saturated throughput was not compared at full size.
