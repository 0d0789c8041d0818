# The packages of a hosted replica

`server.hosting` had 34 classes, 14 of them in one dependency cycle. Each part of a group held its `HostedGroup`, and looked up every other part there, so no part could be read or tested alone.

| Package | Job | What it needs from its owner |
|---|---|---|
| `capacity` | Memory and disk accounting, and the admission of writes | `BudgetHost`, `MeasuredState`, `MeasuredCheckpoints` |
| `serving` | Queues, forwarding and redirects | `ServingReplica`, `ServingLoop` |
| `replica` | Log, checkpoints and state | `ReplicaRunner` |
| `hosting` | The loops, and the assembly of the other three | |

`serving` and `replica` depend on `capacity`, and not on each other. The opposite direction, with `replica` lowest, would have needed an interface for most methods of `GroupBudget`, which the checkpoints call.
`GroupBudget` and `GroupCapacity` called each other; the queries that both need are now `MemberReports`. The state machine's `ServiceContext` left `HostedState`, because it is wiring.

The objects still refer to each other in a cycle, through those interfaces. Each interface has one implementation in production, so the JIT compiler can inline its calls.

## Checks

The simulator gave the same trace hash before and after the split, for 400 seeds with 12,289 simulated seconds.
Those runs took 62.8 and 62.9 s side by side. One pair of `capacity-single` runs at 30,000 operations/s used 0.68 and 1.38 server cores, with median latencies of 19 and 7 ms.
The machine had a load average near 80, and the loops batch more as latency grows, so that pair shows nothing. The request path gained no allocation and no thread hop, but it has no clean measurement.
