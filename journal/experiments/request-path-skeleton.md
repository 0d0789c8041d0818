# A skeleton of a request path that pays per link

## Question

The same load runs much faster over 12 namespaces than over 300. How much of that does one flat frame per link remove, compared with an object per message and group?

## The skeleton

[Its source](request-path-skeleton.txt) has three nodes with state per group, read rounds and a synced WAL, in normal operation only. `flat` sends one frame of arrays per link and iteration, and logs a write as the bytes that arrived.
`objects` allocates an object per message, as the product does. Each node had one core and the generator four, with 4,096 pending requests. The four variants ran side by side on an otherwise idle machine,
three times, for only 4 s after a warm-up of 5 s. The figures are the program's own.

| Variant | Groups | Million ops/s | CPU µs per operation | Allocated bytes | Messages |
|---|---|---|---|---|---|
| `objects` | 300 | 1.27, 1.30, 1.32 | 2.19-2.27 | 830-850 | 0.86 |
| `flat` | 300 | 1.96, 1.99, 2.00 | 1.45-1.49 | 1 | 0.65 |
| `objects` | 12 | 1.72, 1.74, 1.82 | 1.55-1.66 | 612-617 | 0.07 |
| `flat` | 12 | 2.16, 2.32, 2.34 | 1.23-1.33 | 1 | 0.07 |

Flat frames gain a factor of 1.5 at 300 groups, and cut the cost of many groups from 0.6 to 0.2 µs. In absolute terms they save 0.8 µs.

## The product

A scaled-down `capacity` ran on four cores of an oversubscribed machine, after groups had begun to sleep and allocations had replaced the old admission. With a profiler attached it served 251,537 ops/s on 2.4 server
cores over 300 namespaces (9.5 µs), and 445,153 on 1.7 over 12 (3.8 µs), where the generator was probably the limit. Shares of the nodes' CPU samples, by the innermost frame of the product:

| Package | 300 namespaces | 12 |
|---|---|---|
| `replication` | 13.5% | 6.5% |
| `storage` | 9.0% | 15.9% |
| `statemachine.keys` | 7.8% | 15.4% |
| `server.hosting` | 6.8% | 2.2% |
| `server.netty` | 6.4% | 13.3% |
| `collections` | 6.3% | 8.4% |
| `server.frontend` | 6.0% | 5.3% |
| `statemachine.serving` | 4.7% | 2.0% |
| `server.transport` | 4.3% | 2.2% |

No method has more than 4%. Among the largest at 300 namespaces are `RecordIndex.findSlot` (3.8%), `LongDeque.getSlot` (2.4%), `ClientConnection.dispatchToGroup` (2.2%), `MemoryLedger.setUsage` (2.0%) and `Transport.getFeatureLevel` (1.7%).

The JVM's default trap limits gave 191, 273 and 319 thousand ops/s against 232, 328 and 310, while the machine's load fell from 78 to 10. That supports no claim.

## Conclusion

Many groups cost the product several µs per operation, and the `objects` skeleton 0.6. So the message format alone cannot explain that cost or double the throughput.
*Inferred:* most of it is cache misses on the many objects that a group's request touches, since small accessors lead the profile.
