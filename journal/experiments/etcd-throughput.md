# The etcd API under etcdctl check perf

The target is twice etcd's rate on the same cores. **It is met once the JVMs are warm (2.4 times), and missed in their first minute (1.4 times).**
[Performance](../../docs/reference/performance.md#etcdctl-check-perf) has the final runs and their method.

The runs below shared a machine with a load average of 24 to 149 on 32 cores. The same build cost 227 µs per write at a load of 71, and a later one 294 to 298 at 84 to 149;
etcd cost 355 to 491. Differences below 25% between single runs mean little. CPU time is that of all three servers, from `/proc`, and includes the connections' setup and the final deletion.

Their first minute gave 3,497-3,674 writes/s on one core against etcd's 2,611-2,952, and 5,833-6,448 on two against 4,585-4,821.

## The load

`--load=xl` opens 3,000 connections, one from each of 1,000 clients to each endpoint, and each client has one put in flight. No two calls share a read or a write of a socket.
The rate limiter has a burst of 1, so any delay of its goroutine is lost. A build that answers each put at once, without the embedded client, reached 12,373 writes/s
with two cores on each side, at 83 µs per write. **So this load cannot show twice the rate of an etcd that serves more than about 6,200 writes/s.** With two server cores, our nodes used
only 1.4 to 1.5 of them in the second half of the minute; the generator's limiter, the disk and the busy machine were not told apart. On one core both systems are bound by CPU.

## The profile before

async-profiler, the whole first minute on two cores, 451 µs per write:

| Threads | Share | Largest parts, as shares of all |
|---|---|---|
| Compilers | 43.5% | C2 38% |
| etcd loops | 33% | System calls 8%, of which 3% are `send`, mostly acknowledgements of PINGs; reading frames and starting calls 6.5%; gRPC's write queue about 4%; our handlers and the embedded client about 8% |
| Replica loops | 7.4% | Execution 2.5% |
| Garbage collector | 7% | |
| Control loops, checkpoints, WAL | 3%, 2.8%, 2.4% | |

We had expected the hop through the embedded client to matter. Its sending and decoding are under 3%, and a direct call would help only on the primary's node, so it was not built.

## Attempts

Each row is one run of the first minute on two cores, unless it says otherwise.

| Change | Writes in the minute | µs per write | Verdict |
|---|---|---|---|
| None | 287,000 | 451 | |
| Only C1 (`TieredStopAtLevel=1`) | 416,000 | 312 | Rejected: it stays at 240 to 260 µs. It shows what compilation costs. |
| The default trap limits | 303,000 | 452 | No gain |
| Ten times the thresholds of C2 | 275,000 | 466 | No gain: the compilers take 32 s instead of 47, but profiled code runs longer |
| `InlineSmallCode=500`, `FreqInlineSize=100`, `MaxInlineLevel=8` | 442,000; 432,000 on a later commit | 279; 289 | Adopted for all nodes. The compilers take 24 s. |
| With these, [our own gRPC transport](../decisions/etcd-api.md#the-transport) | 458,000 | 227 | Adopted. The etcd loops take 30 s instead of 44, and the compilers 18 s instead of 25. |
| Later: an ahead-of-time cache with method profiles, recorded under this same load | 472,000, against 474,000 without any archive | 222; 217 | No gain, even as an upper bound. The compilers take 20 s instead of 18. |

The transport by itself, on one core: grpc-netty served 1,303 writes/s in the first minute and 4,454 in the second, at 899 and 244 µs (one run).
Ours served 3,497 to 4,114 and 5,168 to 7,534. Two parts of that gain were looked at separately:

- **The deferred acknowledgement of grpc-go's bandwidth PING.** In two simultaneous runs, the first minute gave 4,114 writes/s with it and 3,286 without. Another run without it, with no control beside it,
  gave 4,363 and then cost 128 µs when warm, as little as the best run with it. The gain is therefore not established.
- **A cache of header names that are no misspelling of `viewstamp-namespace`.** The edit distance of `client-api-version` took 0.9% of the profile. Not measured by itself.

## Roofline

A put needs one `recv` and one `send` on its own connection. In the first profile a system call of that kind took 3 to 16 µs, so the floor is about 20 µs per write, and three copies
with their execution, WAL and checkpoints add about 40 µs at today's cost. A warm cluster takes 130 to 163 µs in the middle of a run, and etcd 333 to 410.

The first minute also pays about 18 s for the compilers of three JVMs, and runs slow code until they finish. On one core that leaves 42 s, or at most 5,400 writes/s at the warm cost, which is just
twice etcd's rate. Only compiled code that survives a restart would close that gap, and JDK 25's archives hold none.

## Open

- On one core, two of four first minutes had failed puts: 109 `no leader` with 13 timeouts about 7 s after the start, and 408 `no leader`. In the second, a node was judged sick and lost the primary. etcd had no errors,
  and its slowest put took 1.2 to 1.9 s against our 3.6 to 6.6. In the second minute ours took 0.6 to 1.1 s, and etcd's 1.4 to 1.9.
- The final deletion of 300,000 to 450,000 keys exceeded the call's 7 s in two of about 25 runs, once with each transport, and `etcdctl` then ended with `request timed out`. On one core of that machine it later did so in three of three first minutes, with 290,000 keys, and on an idle one in none of three, with 236,000.
  Three replicas execute it in turn there, beside the collector and C2, and the profile has no hot spot.
- The class data archive has no classes of the etcd API, so the first calls load them.
