# Measurements of the fan-out

The design is in [../decisions/fan-out.md](../decisions/fan-out.md).

## The three reproductions

Three nodes and all client processes shared four cores of a machine whose load average was 35 to 110 on 32 cores. One run each.

| Case | 0.3.0 | With the fan-out |
|---|---|---|
| Orderly stop, 4,000 shards and routers: bytes to clients in 40 s | 1,595 MB | 9 MB |
| The same: slowest call; lost grants | 10 s (the timeout); 4,046 | 268 ms; 0 |
| One idle observer of 50,000 shards | 100 MB/s | 0 |
| 1 MB to 5,000 watchers: slowest call in another namespace | 5,426 ms, 8 view changes | 31 ms (155 ms at the first, cold put of 100 kB) |
| The same: until all watchers have it; bytes | 10.2 s; 6.8 GB | 5.6 s; 5.0 GB |

With SIGKILL instead of the orderly stop, the same four cores missed the reproduction's limit of 1 s once: the slowest call took 1,312 ms at a load average of 105, with 11 MB and no lost grant.
A profile of such a kill had no hot spot. All 4,000 clients lose a connection at the same moment. On eight shared cores (load average 55) the kill passed with 665 ms.

With 65,536 shards and 1,000 routers on the four cores, a table took 229 kB on the wire and a router about 1 MB of heap. An orderly stop and a kill each sent at most 1 MB in all, and cost no grant at a TTL of 2 s.

## Each change by itself

The same four cores, one run each. Bytes are reliable; latencies vary with the machine's load, which is in brackets.

| Orderly stop, 4,000 shards and routers | Bytes | Slowest call | Lost grants |
|---|---|---|---|
| 0.3.0 (41) | 1,595 MB | 10 s | 4,046 |
| Shared encodings and the window: the client of 0.3.0 with new nodes (19) | 573 MB | 94 ms | 0 |
| Also the packed format, with resumption disabled (36) | 94 MB | 688 ms | 0 |
| Also resumption (108) | 9 MB, of which 5 are idle traffic | 268 ms | 0 |

Sharing and pacing alone end the collapse. The format saves a factor of 6, and resumption makes the rest independent of the table.

| 5,000 watchers | Slowest call elsewhere, 100 kB (cold) | The same, two puts of 1 MB | Delivery of 1 MB |
|---|---|---|---|
| 0.3.0 (54) | 2,086 ms | 5,426 ms (one put) | 10.2 s |
| Shared encodings and direct buffers, no window (51) | 767 ms | 312 ms, 373 ms | 6.4 s, 5.6 s |
| The window, but one copy per receiver (39) | 214 ms | 210 ms, 85 ms | 7.7 s, 7.3 s |
| All (89) | 196 ms | 84 ms, 60 ms | 7.4 s, 8.6 s |

The shared direct buffer's gain in time is within the noise here, because the receiving process takes most of the cores. It bounds the memory: a slow receiver holds a slice and not a copy.

With nodes of 0.3.0, 100 routers with the new client learned of moves, and downloaded whole tables again after a pause, a stop and a kill.

## On an idle machine

32 cores; three nodes with three loops each; 200 workers with a TTL of 2 s own 4,000 shards; 5,000 routers share one JVM. Each version uses its own client. Three runs each, alternately.
The router delay counts from the first router that knows a grant. Each move took the shard from a live worker. These runs precede the last change of the window, below.

| | 0.3.0 | With the fan-out |
|---|---|---|
| Start of all routers: bytes; CPU of the nodes | 690 MB; 20-29 s | 100 MB; 12-13 s |
| Heap of the routers' process | 3,426-3,430 MB | 565-569 MB |
| 2 moves/s: router delay p99; other calls p99 | 62-195 ms; 85-104 ms | 61-80 ms; 9-13 ms |
| 20 moves/s: router delay p99; other calls p99 | 87-117 ms; 121-170 ms | 59-74 ms; 10-15 ms |
| 20 moves/s: CPU of the nodes; of the routers, in 6 s | 12-13 s; 27-28 s | 11-13 s; 11-13 s |
| A pause, an orderly stop and a kill in a row: bytes | At least 3,700 MB | 14-15 MB |
| The same: lost grants | 5,661 (the run timed out), 10,730 and 19,996 | 0 |
| Slowest call in the pause; stop; kill | Up to the timeout of 10 s | 137-159; 44-53; 348-553 ms |

While all is well, 0.3.0 tells routers about as fast. It does so by blocking the loops, which other calls pay for.

## The roofline

One change needs one `write` per router. A bare Netty server spends 14-16 µs on a request, which is a read and a write, so about 8 µs on the write. For 5,000 routers that is 40 ms of CPU:
4.4 ms on nine loops. The routers' reads cost as much again. Measured at 10 moves/s, the nodes spend about 10 µs per update above their idle cost, so the cost per update is near the roofline.
The delay is not: its median is 21-37 ms. The window deliberately leaves the loops time for other work, and all routers share one process; which of them dominates was not measured.

A table needs its worker numbers, 1 byte per shard at 200 workers, and some bits of each token. The packed form took 5 bytes per shard with the names, against 35.
An event of 1 MB for 5,000 watchers is 5 GB through the kernel, or about 5 s of one core at 1 GB/s on each side.

## Busy loops

One run of `fleet-small` on the idle machine, with `--duration 15s --warm-up 30s --faults kill,pause,rolling-restart --outage 5s --recovery 5s`, missed its targets:

| Phase | Operations p99 | Router delay p99 | Lost grants |
|---|---|---|---|
| Steady, 50,000 ops/s on 13.3 server cores | 41 ms (reads), 48 ms (writes) | 203 ms, median 68 ms | 0 |
| Kill | 767 ms | 2,839 ms | 0 |
| Pause | 548 ms | 1,679 ms | 0 |
| Rolling restart | 1,099 ms | 5,476 ms | **2,181** |

No session expired, and 16.3 million operations had no violation. The causes of the lost grants and of the router delays in faults are unknown.

For the steady delay the guess was that the window is too small when iterations are long. To test it, every replica loop slept 5 ms per iteration, with 5,000 routers on four further cores and 2 moves/s:

| Window | Router delay, median of two phases | Other calls p99 |
|---|---|---|
| A quarter of the round trip | 118 ms, 118 ms | 45-53 ms |
| The same, with the barrier answered before the flush, which saves an iteration | 116 ms, 118 ms | 54-61 ms |
| That, and half of the round trip | 64 ms, 63 ms | 55-64 ms |
| A quarter of the round trip per loop (kept) | 53 ms, 50 ms | 40-44 ms |

A shorter round trip gains nothing, because the window shrinks with it: only their ratio sets the rate. `fleet-small` has not run with the kept version.
