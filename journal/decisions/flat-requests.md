# Flat requests and batched gets

## Problem

Saturated `capacity` had fallen 18-32% below d79eefa, and an operation allocated 3.3 KB over its three replicas. One
namespace was limited by one event loop, which admitted each get and built its response.

## Method

Three nodes with three loops each and the generator shared one 8-core VM. The generator wrote raw frames over 66 connections,
in a closed loop: 100,000 keys of 256 B, Zipf 0.99, 17% puts, and 16,368 pending operations (7,700 for one namespace). It checked only
the kind of each response. A run is 14 s of warm-up and 6 s of measurement, and variants alternate. CPU time and bytes
(from the collector's log) are sums over the nodes. These VMs are slow: d79eefa takes 14-15 µs per operation, where the machine of
the roofline took 6.7. Only ratios count.

The first generator gave namespace g to node g mod 3. A group's loop is also its id mod 3, so each node served on one loop. Only the
comparison in the next section has that layout.

## The regression

| 300 namespaces | 1,000 ops/s | µs | Bytes | Time in pauses |
|---|---|---|---|---|
| d79eefa | 364, 401, 432 | 14.3-15.4 | 2,930-3,020 | 9% |
| 673da44 | 273, 285, 347 | 17.5-21.9 | 3,260-3,320 | 14-16% |

d79eefa also refused 7% of this generator's requests. The longer time in pauses accounts for about a quarter of the difference. The rest was not
measured by cause. New per request were: a rebuilt response once its delay reached 10 ms, which at saturation is always; three
clock readings; and the fair queue. A look-up of the sender's feature level per peer message took 2% of the samples.

## Steps

Each row includes those above it. A cell has thousands of ops/s, then the median µs and bytes. The second table is a
later series, with a 48 MiB minimum young generation.

| Change | One namespace | 300 namespaces |
|---|---|---|
| None (673da44) | 242, 217, 197; 14.9; 2,770 | 359, 355, 388; 17.2; 3,350 |
| Flat requests, responses and log entries | 341, 362, 336; 9.6; 1,110 | 389, 403, 445; 14.9; 1,600 |
| Gets batched on the connection's loop | 488, 531, 445; 7.9; 870 | 385, 412, 415; 15.4; 1,570 |

| Change | One namespace | 300 namespaces |
|---|---|---|
| The above | 611, 602, 567; 6.0; 810 | 411, 493, 362; 15.7; 1,600 |
| Client results in one ring | 621, 593, 574; 6.1; 720 | 485, 472, 425; 13.7; 1,400 |
| Set-associative index | 684, 612, 623; 5.8; 660 | Not run |
| Prefetch of a batch's records (removed) | 718, 678, 580; 5.4; 690 | 484, 456, 422; 14.2; 1,460 |
| Batch pool of 6 MiB per loop instead of 1 | Not run | 479, 401, 469; 13.8; 1,150 |

The ring and the larger pool change the rate by less than the noise. They stay for their 10% and 21% less garbage; the pool cut the time in pauses from
14% to 10%. The prefetch is the commit "Overlap the cache misses of a batch of gets".

| Other loads, with all rows, 1,000 ops/s | 673da44 | After |
|---|---|---|
| One namespace, values of 64 B to 16 KiB | 186, 174 | 486, 499 |
| 300 namespaces, 50% writes | 216, 243 | 281, 270 |
| `bench capacity --tls` with the Java client, one core per node, saturated | 201, 138, 165 | 246, 226, 229 |

With 50% writes, 2-3% of the operations failed in three of the four runs, one of them of 673da44. The generator does not retry, so one failure leaves a client's later writes out of order.

## Result

A batch first counted an eighth of its gets against the quantum of `RequestQueue`. `OverloadTest` then failed with a goodput of 4,840 calls a second.
It now counts its gets divided by the number of loops, and the test has 5,600-5,800. That costs one namespace 2-4%: 720, 678 and 676 thousand ops/s against 747, 688 and 694.
The later build of these pairs, which the table uses too, also had shared read rounds, pinned loops and spaced syncs.

| 300 namespaces, 1,000 ops/s | d79eefa | After |
|---|---|---|
| Raw frames | 373, 319, 366 | 389, 338, 332 |
| `bench capacity`, each version's own client, one core per node, saturated | 291, 200, 348 | 196, 202, 175 |

**With 300 namespaces the regression is not cured.** Garbage fell from 2,980 to 940 bytes per operation, but raw frames only match d79eefa,
and the Java client is behind. The cause is not known.

## Decisions

- **Flat objects, not views of the frame.** A request crosses threads and may wait in queues, so it must own its bytes. A write is copied once, into its log
  entry. So the path is not free of allocation: a get still allocates its request, its key and its response.
- **The decoder accepts only fields in ascending order.** Anything else is parsed by protobuf, encoded again and offered to the same decoder. A
  message with further fields, such as `return_previous`, stays general. A compare-and-set therefore has two executions, which `FlatCodecPropertyTest` compares byte for byte.
- **The group's loop still looks up the keys.** A seqlock would let other loops do that. But records are overwritten in place, and an entry may be suspended or
  rolled back, so readers would need a second path for those times, and the simulator could not exercise the races. With one namespace the look-ups
  are a fifth of that loop, which bounds the gain. It was not built.
- **Renewals remain protobuf messages.** `capacity` has none, so their cost was not measured. A forwarded write is parsed on both members, too.
- A get with the id of an open request no longer closes its connection, because gets are not tracked by id.

## Profile and roofline

Percent of one node's CPU samples, with all rows. For one namespace it is the primary, whose group's loop has 49% and is the limit.

| | One namespace | 300 namespaces |
|---|---|---|
| Decoding and admitting requests | 9 | 7 |
| Look-ups of gets | 10 | 4 |
| Encoding their responses | 13 | 5 |
| Executing writes | 12 | 11 |
| Socket writes | 10 | 5 |
| WAL thread | 8 | 6 |
| Checkpoint thread | 4 | 10 |
| Collector | 4 | 9 |
| Compilers | 4 | 7 |
| The rest: replication, ticks, socket reads, hand-overs between loops | 26 | 36 |

Scaled by d79eefa's cost, the skeleton's 1.1 µs would be about 2.4 µs here. One namespace is then at 2.4 times the roofline, and 300 at 5.7 times.
With 300, no method of the node has more than 2%. The samples fall on the first access to an object of a group, which suggests cache misses.
