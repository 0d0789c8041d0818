# One fan-out mechanism for all streams

## The problem

Three reproductions failed on 0.3.0, each with three nodes and all clients on four shared cores:

| Trigger | Result | Cause |
|---|---|---|
| An orderly stop of the primary, with 4,000 shards and 4,000 routers | Calls failed for 30 s, 1.6 GB were sent, and live workers lost 4,046 grants | Each reopened observer got a whole table, encoded for it alone, outside the time slicer. The loops fell behind, clients timed out and reopened again. |
| One observer of 50,000 shards | 100 MB/s for ever | The client cancelled a stream whose backlog exceeded 4 MiB, and the reopened stream began with the same table. |
| One put of 1 MB with 5,000 watchers | Other namespaces stalled for 5.4 s, with 8 view changes | The group's loop posted 5,000 responses at once. Each connection's loop encoded each into a new heap array, and copied that to direct memory. |

There were three mechanisms. Watches shared a message object, observers had a bit set each, and grants listed everything on every reopening.
Only a catch-up was sliced, and the slicer timed the wrong thing: posting a response takes 0.3 µs on the group's loop, while its system call takes 30 times that on another loop.

## The design

**A stream is a position in the state.** It buffers nothing. If it cannot send a change, it is *behind*, and later sends what the state has beyond its position.
`FanOut` decides when for all four kinds. Grants wait only for their own connection. The others take turns by connection.

**The window.** `DeliveryWindow` belongs to a loop. It charges each response an estimate (8 µs for a connection's first of an iteration, 0.5 µs, and 1 ns per byte), plus the measured
time of each step. At half of the 4 ms window it sends a barrier through every loop, and the charge returns once all have flushed and polled. So the pace follows the real speed of the slowest loop,
whatever the estimate's error. Namespaces that wait take turns of 250 µs. The window grows to a quarter of each loop's time in the barrier's round trip, up to 16 ms, so that a saturated node does not starve its streams.

**Shared bytes.** A `SharedResponse` is a few fields for its receiver and an array for all. `EncodingCache` keeps up to 4 MiB per namespace for a second, so that streams in different slices share too.
From 64 KiB on, a loop copies the array to direct memory once and writes slices of it. Smaller ones are copied into the connection's output buffer.

**Resuming a table of owners.** A token is the revision of its grant, so the replicated state already says which shards have a new owner since revision R. Three cases remain:

| Change | How a freshly restarted member knows |
|---|---|
| A shard has lost its owner | It does not. It lists every unowned shard, at 3 bytes each. |
| The set has shrunk or was dropped | The position has the size of the client's table, and the indexes beyond the set count as unowned. |
| The owner has proclaimed a value, perhaps its original one again | Nothing showed that, so feature level 4 stores `proclaim_revision`. Positions are reported only from that level on. |

A restore or forced recovery creates a new group. The Java and Python clients end their streams then; a position also names its group, so another client gets a whole table.

A table in several parts is not a snapshot. Each part shows the state at its time, and another pass sends what has changed since the oldest part. A slow observer therefore holds three numbers on the node.
The same rule lets new observers share a whole table that is up to a second old while the owners keep changing.
Later, [updates were shared in that way too, and paced](../bugs/routers-overload-members.md).

**Grants** resume by token as well. A release request has no revision, so it is always listed.

**The client** keeps a tree with leaves of 32 shards, each a token and a reference to an interned worker, and copies only the paths that change. It applies updates on its loop, and at most one table waits for the listener.

## Options that were not built

| Option | Why not |
|---|---|
| A log of owner changes per set, as for keys | A restarted member has none, unless checkpoints carry it. It also needs compaction, and then a fallback to the whole table. |
| A digest of the table as the position | It shows only that nothing has changed. A failover during a deploy would still send whole tables. |
| A snapshot of the encoded table per batch | 5,000 slow observers could each pin a different table: 5,000 times 500 kB. |
| Slicing on the connections' loops only | The group's loop would still queue one response per change and receiver, and nothing would coalesce. |
| Sleeping for the estimated cost, without a barrier | On a machine that is ten times slower than the estimate, the loops' queues grow again. |
| A list of encoded responses per group of watches | It duplicates the history, which is already shared, bounded and pinned. |
| The shared bytes as a second occurrence of the body field | Protobuf merges occurrences, but not every parser does. The frame has one occurrence, whose content is a concatenation. |
| Jump consistent hashing for `getShardIndex` | The count changes only while no grant exists, so little is saved. SHA-256 is in every standard library, and `sha256sum` reproduces it. |

## Costs

- Released clients get the former format and no resumption. Their tables are shared and sliced too. Their reloading of a table above 4 MiB is their own bug, and remains.
- The frames of a large event still cross the kernel once per receiver, and TLS encrypts each.
- A stalled loop slows all deliveries of its node to one window per 64 ms.
- A renewal's response still waits behind a large event on the same connection.
- 8 bytes per shard for `proclaimRevision`, and 8 more for an observed set.

## Mistakes

- The first version used revision 0 for "no table", and then -1, while the check of a position still compared with that constant. An empty position then counted as one at revision 0.
  The seeded test, which compares every complete table with the state, found it in 5 of 12 seeds.
- The window first grew to a quarter of the round trip for the whole node, although its work is spread over all loops. An idle machine hid that; `fleet-small` showed it.
- The client's first table had one level of chunks with 128 shards. With 5,000 routers in one JVM, every change then left 8 MB for the collector to copy, and its pauses were the whole tail of the router delay.

The measurements are in [../experiments/fan-out.md](../experiments/fan-out.md).
