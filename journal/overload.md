# Overload

**Problem.** At three times its capacity a cluster must keep 80% of its peak goodput, its sessions and its views, in
bounded memory, and one hot namespace must not starve the others. `scenario overload` checks this on 3 nodes with one
core and 512 MB of heap each, 30 namespaces, 1,200 sessions with a TTL of 5 s and an operation timeout of 1 s.

**The first runs** (two 8-core VMs) kept 88% and 67% of the peak, lost 2 and 21 shards, changed the view of 0 and 9
groups, and reached an RSS of 984 MB. The generators sent only half to two thirds of the load, which the scenario
reports as a failure of its own.

| Cause | How it showed | Change |
|---|---|---|
| In a queue that outlasts the timeout, the client sent each call just before its deadline. The node also replicated the writes that were pipelined behind a rejected one, only to fail them as out of order. | About 150,000 unknown outcomes in 12 s | `CallQueue.listLateCalls` fails a queued call with less than two round trips left, and `WriteGate` rejects such writes. Together: 14,000 to 40,000 unknown outcomes. They were not measured apart. |
| History may use 16 MiB per namespace, and the log as much as a checkpoint, so 30 busy namespaces can need 1 GiB. | Heartbeat timeouts and view changes in 2 of 6 runs; that collections of a full heap caused them is inferred | `HistoryBudget`: busy groups share a twelfth of the heap. No view changed in the later runs. The cost: a watch in a busy namespace on a small heap has less time to resume. |
| 32,768 open requests per loop are 0.2 to 0.5 s of work. | Reasoned | The limit is 8,192; not measured by itself. |
| JDK 25's `Util.getTemporaryAlignedDirectBuffer` drops a cached buffer that is not aligned without freeing it, so the WAL's direct writes leaked native memory. | RSS up to 1,792 MB; native memory tracking showed up to 1,142 MB of "Other" | The WAL copies into an aligned buffer of its own: RSS 670 MB. `DirectWriteTest` fails without it. |
| The client scanned all pending calls every 5 ms, and filled in a stack trace for each failure. | 24% and 10% of the generator's samples | The scan interval grows with the queue, up to 50 ms. Exceptions created on an I/O thread have no stack trace. |

**Wrong guesses.** The native memory was first blamed on send buffers of clients that did not read, then on Netty's
adaptive allocator. The pooled allocator leaked as much, while it held only 4 to 7 chunks. The first version of the
scenario took the closed loop's rate as the peak, and then reported a goodput of up to 176% of it; it now raises an open
loop until the cluster saturates.

**Runs after the changes**, on a shared 32-core VM. No run had a history violation, a view change, an expired session or
a lost shard, and all operations succeeded 2 s after the overload.

| Code | Generator cores | Peak ops/s | Goodput at three times that | Success beside the hot namespace | RSS | Result |
|---|---|---|---|---|---|---|
| Without the scan interval | 9 | 164,000 | 115,000 | 75% | 670 MB | Failed; a quarter of the load was not sent |
| The same | 29 | 159,000 | 224,000 | 97.5% | 670 MB | Failed the limit of 99% |
| 300f378 | 29 | 152,000 | 212,000 | 99.3%, p99 874 ms | 654 MB | Passed |
| fcc98fd, idle machine | 29 | 165,000 | 250,000 | 98.7% | 672 MB | Failed the limit of 99% |

**Open.** Only one run has passed, and narrowly. The neighbours of a hot namespace wait almost a whole timeout; the cause
is not known. Goodput under overload still exceeds the measured peak by 40%, so the offered load is only 2.1 times the
best rate seen.
