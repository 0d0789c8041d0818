# Overload in simulated time

**Problem.** Simulated tasks took no time and links had no limit, so no seed could test flow control. The small `overload` scenario
only logs its goodput and fairness, because timed checks cannot run on a shared machine.

**Model.** A loop is busy for each system call, frame and byte (`CpuCosts`), and reads at most 64 KiB of a client's socket per iteration.
A host's packets pass one queue of 100 ms (`PacketQueue`), under a simplified TCP Reno (`TcpSender`). Disks, handshakes, the collector
and `LoopPacer` are not modelled. The first version had no congestion window: after a timeout a socket sent its whole backlog at once,
and the view changes that followed said more about the model than about the product.

`OverloadTest` offers three times the capacity at once, from 12 clients with one leader each: values of 1,000 bytes, 20% writes, a timeout
of 1 s. A neighbouring namespace on the same primary and connections gets 100 calls a second. The CPU limit permits about 7,000 calls a
second, and the packet limit about 5,000.

**Findings.** Goodput held at the CPU limit. At the packet limit it fell to nearly zero in three of four seeds, and two lost every leader.

| Cause | Change |
|---|---|
| A primary accepted 8 MiB of uncommitted entries. Read rounds share their connection, so every read and renewal waited for seconds. | `AppendWindow` shrinks that limit, down to 64 KiB, while a read round takes over 200 ms. The age of the oldest uncommitted entry was rejected as the signal, because it would throttle slow disks too. |
| A client shed late calls only after a response that was in time. Once all responses were late, it sent every call just before its deadline. | A late response also makes it shed. |
| The wait for a read round was in neither of the client's two delays, so reads piled up in the node and their responses left in one burst. | It has a target of 250 ms. |

At first `AppendWindow` also rejected the primary's own entries. Waiting writes refilled it after each commit, so a dead leader's session did not expire.
It now holds back only the writes of clients.

Goodput in calls a second, in seeds 1 to 4, with one mechanism disabled. A dash passed the test, which requires 70% of the capacity.

| Disabled | CPU limit | Packet limit |
|---|---|---|
| Nothing | - | -, -, -, 1,541 |
| The client's windows | 0, 0, 0, 0 | 70, 459, 366, 0 |
| Shedding of late calls | 4,125, 3,755, 4,523, 3,096 | 1,594, 12, 631, 0 |
| Shedding after a late response | - | -, 2,825, -, 1 |
| `AppendWindow` | - | -, 3,410, 2,003, 0 |
| The quantum of `RequestQueue` | - | -, -, -, 1,419 |

**Open.** The test runs seeds 1 and 2, as all scripted failures do, and does not detect the loss of the quantum. Seeds 4 and 5 fail it. Their
sockets buffer only 11 and 21 KB. Seed 4 loses goodput, and in an earlier run five of its leaders reached their deadlines. In seed 5 only 70-81% of the
neighbour's calls succeed. The probable cause is that all windows start at their maximum, so a sudden overload queues seconds of work before the first
signal. An `AppendWindow` that stays within four times its use raised seed 4 from 2,560 to 3,541 in that earlier run. It was left out, because its cost for bursts is not measured.

## Why the packet-rate test fails on some seeds

`OverloadTest.exhaustedPacketRateCostsNoGoodputSessionOrView` has one view change on about 5% of the seeds (seed 6 of the first 20). In the trace, the traffic probes of both backups time out 2 ms apart, as the overload begins, and the primary's
heartbeats arrive 15 ms later. The primary's packet queue has just grown beyond the 37.5 ms that a probe tolerates. The first extension of a timeout follows after 280 ms.
At that moment nothing distinguishes the queue from a pause, and a longer tolerance would slow every failover. The cost is one view change, so this was left.
