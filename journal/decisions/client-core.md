# The client's core: timers, failover and threads

## Problem

One JVM must hold 9,000 mostly idle clients, 64 clients must exceed a million operations a second, and a failover must
not wait for the client. The simulator has to run the same code.

## Choices

- **One loop and one timer per client.** Deadlines, retries, pings and searches share an `Alarm` that is rescheduled only
  for an earlier time. A timer per request or per namespace was rejected without a measurement: with a few operations a
  second on each of several namespaces, both come to about one timer per operation.
- **Request ids contain their table slot.** Consecutive ids in a linear-probing map form one cluster, and each removal scans it.
- **Requests wait for the handshake.** This costs a round trip on a new connection. In return a write that waits for a
  dead or paused node is known not to have been applied.
- **Writes use go-back-N.** After a rejection the pipeline waits for all answers and then resends in order. If it resent
  at once, each new write would follow a rejected one and be sent twice, for as long as the load lasts.
- **A silent primary keeps its requests.** After 250 ms (100 until `../experiments/scale.md`) the client asks the next member, and 750 ms later all others, with
  one open probe each and about 60 ms between rounds. After a slow answer the threshold is 1.5 times the peak delay, from
  250 ms to 2 s, until no answer has taken a quarter of it for 10 s; the rounds slow down with it. With a fixed 250 ms and probes
  to all members, an overloaded cluster got worse (`../experiments/baseline.md`, `../experiments/forlane.md`). The cost: a pause soon after a long delay is
  noticed later.
- **Routes are ordered by (epoch, view), with one exception.** A member can report a view that never forms, and would
  then hide the serving primary forever. After 1 s of searching, a member that names itself primary is accepted.
- **A slow watcher is handled like a failover:** cancel at 4 MiB, reopen by revision. Not reading the socket would also
  stall the renewals on that connection.
- **The client does not reassemble a revision.** dcaa7d3 removed that code, and the test of a revision that a failover splits.
  A second reader accepted this: the test scripted responses that no node has ever sent, and the state machine's `WatchTest`
  checks that the size limits of a catch-up and of a live response end at a revision.

## Measurements

A stub node in the same JVM on loopback, NIO, 4 client loops, 64 clients with 300 namespaces and 64 calls in flight each,
83% reads, values of 256 B. The 32-core VM was shared with other builds (load average 10 to 14). Each range covers
one-second samples, three per run; CPU is that of the client's threads.

| Futures complete on | Runs | Operations/s | CPU per operation |
|---|---|---|---|
| the I/O thread (`directExecutor`) | 2 | 1.18 to 1.78 million | 2.2 to 2.7 µs |
| a `ForkJoinPool` with one thread per core (32) | 1 | 0.33 to 0.56 million | 19 to 21 µs |
| a `ForkJoinPool` with 8 threads (chosen default) | 1 | 0.82 to 1.11 million | 6.0 to 6.5 µs |

One thread per core was the first guess and was wrong, probably because each completion wakes another idle worker. The
direct executor stays off by default, since one blocked callback would stop all renewals of its loop. An operation
allocates about 1.9 KB. 2,000 idle clients with 4 namespaces and one connection each took 9.5 KB of heap per client,
the stub's side of the connection included, and 1.5 ms of CPU in 2 s.

### Longest write stall in a failover

Three real node processes, one group, one client that writes serially; five faults of each kind in one run per row, at a
load average of about 20. Every kill restarts a node, so the JVMs were barely warm.

| Longest delay between probe rounds | `kill -9` | Pause |
|---|---|---|
| 60 ms (chosen) | 52, 59, 61, 64, 89 ms | 350, 389, 394, 403, 418 ms |
| 3 ms | 66, 75, 86, 94, 109 ms | 351, 357, 374, 392, 405 ms |

Twenty times as many probes gain nothing after a kill, and too little after a pause to tell from noise.
