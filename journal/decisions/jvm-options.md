# The collector without refinement

**Problem.** In the full `fleet` the collector took 0.33 cores per node and paused 9% of the time ([the table](../experiments/where-the-time-goes.md)). A young generation of 384 MB cut that, but does not fit a small heap.

**Cause.** I expected the copying, but G1's log showed the card table. Requests overwrite the same references of long-lived objects, and refinement scans such a card again after each write:
28,585 cards in 61 ms of one cycle, whose pause then scanned 10,527. Without refinement a card stays dirty until the pause, and is scanned once.

## Options

`bench fleet-small --warm-up 10s --duration 15s` on an idle VM with 32 cores, at the code of aac707e3. Each row is one node of the same run, so their loads differ by up to 15%.

| Options | Cores: pauses; refinement; marking | Pauses in 15 s | Pause: median, max (ms) |
|---|---|---|---|
| Before | 0.09; 0.16; 0.08 | 30 | 14, 32 |
| **No refinement** | 0.08; 0; 0 | 22 | 17, 25 |
| And a pause goal of 25 ms | 0.25; 0; 0.12 | 34 | 33, 50 |
| And `NewSize=128m` | 0.04; 0; 0 | 9 | 25, 36 |
| And `NewSize=256m` | 0.03; 0; 0 | 6 | 20, 27 |

Two nodes happened to mark their heaps in that time, so the certain gain is the 0.16 cores of refinement. While the data was first written, each variant had pauses of 118 to 203 ms.

In the full `fleet` without refinement, the collector took 0.06 cores on average. Nodes with 48 MB had 52-89 pauses over 20 ms in 50 s, and nodes with 128 MB had 34-43. The longest were 48-68 ms with both,
so **a pause can still exceed the failure detector's floor of 62 ms.**

## Decision

Refinement is off, and the young generation keeps its minimum of 48 MB, which the memory budget assumes. A larger one saves another 0.04 cores, but no flag means "a share of the largest heap, within two bounds":
`G1NewSizePercent` follows the current heap, and would bring back [a collection after each region](../experiments/recovery-time.md#the-pause-goal-of-8-ms) on a starting node.

## Not changed

- **Allocation sites.** A node of a reduced `fleet-small` allocated 40 MB/s. The largest site, the copy of a log entry in `PackedDeque`, had 6%, Netty's buffer views for TLS 8%, and no other over 3%.
  With a collector of 0.08 cores, none is worth 0.01.
- **Threads on a shared machine.** Each JVM still sizes its loops, collector and compilers for all cores that it may use. A fixed small number would slow the warm-up of a node with a large machine to itself.
  The case of 30 to 60 such nodes on one machine was not run again.
