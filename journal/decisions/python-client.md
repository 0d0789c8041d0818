# The Python client

## Problem

A Python worker needed a JVM beside it for shard sets, and another for each fenced write. The Java client's connection, routing and retry code has about 4,000 lines, too many to repeat in three languages.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does the core run? | On the application's event loop. The blocking form runs the same code on a thread. | Always on its own thread: renewals would survive a blocked loop, but a frozen worker should lose its shards, and each asyncio call would pay two thread switches. |
| Hedging | All calls in flight use one member, and only the latest attempt is awaited. A late call causes a ping after 20 ms, and a move after another 20 ms. | Java's concurrent attempts. The failover times below show no need. The price was [one bug](../bugs/python-calls-move-for-ever.md). |
| Operations | Coroutines | Eager futures need no task, but `create_task` and `TaskGroup` refuse them. |
| Generated code | Committed, from protoc 25. It loads on protobuf 4.21 and 7, which the tests run. | protoc 33 emits a check that refuses older runtimes. Generating at installation needs a compiler. No test compares it with the `.proto` files, because additions do not concern the client and the conformance suite covers the rest. |
| Fork | Each check of a grant compares the pid. A hook also redirects the child's copies of the sockets to the null device. | Closing them would free descriptor numbers that the child's objects still use, and closing the transports would change the epoll set that it shares with the parent. |
| Blocking callbacks | A pool that adds up to 16 threads per 10 ms while callbacks wait, and [fewer while the event loop is late](../bugs/python-callbacks-delay-renewals.md) | A fixed pool lets a release time out before its callback starts. So did my first version, a thread per callback behind a semaphore, with 65,536 shards. |
| Grants | Delivered 64 per iteration of the loop | All at once: a worker with 65,536 shards missed its renewals and lost them all, at 800 MB. |
| Standby connection | One, from half a second after the first call. The client also leaves a node that announces its stop, and moves its streams after a ping is 400 ms late. | None, as at first: the failover times below show no need for one client, but all clients of a failed node would start their handshakes together. |

### Preparations

| Question | Chosen | Rejected |
|---|---|---|
| Who ends a preparation whose shard is granted? | The grant takes it out of the table as it arrives. Whoever then starts or declines the grant ends it. | Go delivers the grants before it reads the update's preparations. Here they are delivered 64 per iteration, so the same update would discard the state of all later ones. |
| `on_prepare` fails | `on_discard` follows at once. | Waiting for the set to end the preparation, as Java and Go do. A grant that overtakes the report then starts on incomplete state without a discard. |
| A preparation ends while its coroutine runs | It runs to its end. | Cancelling the task has no counterpart for threads, so the two forms would differ. |
| A close with a leave timeout | The session is "closing": it refuses new campaigns and joins, resigns its elections, and keeps its shards valid. | The earlier single state made every grant invalid at the start of the close. |
| A join while the session's earlier membership still leaves | The new membership passes each grant to its predecessor too. | Only the latest membership got them, so the earlier one would miss its release requests until the leave timeout. |

## Measurements

All ran on 4 shared cores of a machine with a load average of 45 to 95, with the servers on the same cores. They show ratios, and support no absolute claim.

**Pipelined rate.** Python 3.11 with protobuf 4.21, 256 calls in flight, values of 100 bytes. Three alternating runs, against three nodes in one process and against one etcd member. python-etcd3 used its gRPC futures.

| | Puts/s | Gets/s | Client CPU per call |
|---|---|---|---|
| viewstamp, asyncio | 11,094; 11,630; 11,537 | 15,847; 14,872; 16,004 | 30-46 µs |
| python-etcd3 | 5,620; 6,293; 5,687 | 6,021; 5,487; 4,417 | 118-159 µs |

That is 1.8 to 2.0 times the puts, 2.6 to 3.6 times the gets, and 2.9 to 4.3 times less CPU. The Viewstamp client used only half a core, because the servers shared its cores. The blocking form made 1,200 gets/s with one thread and 2,400 with 32.

**Failover.** Both adapters ran at the same time against three nodes with TLS, each with 200 open-loop operations per second. The figure is the p99 of the 5 s after the primary's fault, in ms.

| Fault | Java | Python |
|---|---|---|
| SIGKILL | 38, 29, 10, 12, 7 | 39, 23, 10, 11, 7 |
| SIGSTOP | 135, 84, 128, 81, 113 | 132, 94, 140, 82, 113 |

**Memory.** An idle worker with 6 shards has 28.0 MB resident on Python 3.11 (bare: 8.3 MB) and 29.5 MB on 3.12 (9.4 MB). `asyncio` and `ssl` account for 11 to 12 MB of that, and protobuf for most of the rest. It uses 0.25% of a core.
4,000 shards add 25 MB, and their acquisition and their release take about 1.2 s each. The release of 65,536 shards took 15 s.

## Limits

- The loss of all shards was not sliced, so tens of thousands of them blocked the event loop for seconds. That is [fixed](../bugs/python-leave-misses-renewals.md).
- Resignations share the write queue with the application's puts.
- The revocation list applied only to a node's own certificate. That is [fixed](../bugs/revoked-intermediate-is-accepted.md).
- Only Linux was tested.
