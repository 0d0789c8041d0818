# Budgets of memory, disk and buffers

[Logged allocations](memory-allocations.md) have since replaced the reports, windows and refusals below.

## The problem

Every queue had a bound, but no sum had one. Writes within their quotas ended three of five nodes, again after each restart.
Five idle 1 GB nodes held 15 namespaces of 44 MB; the repair of one exhausted three more.

## Decisions

| Question | Choice | Rejected by reasoning, not built |
|---|---|---|
| What to measure | Counters per structure, summed every 100 ms | The collector's figures: they include garbage until a full marking, cannot tell state from log, and do not exist in the simulator |
| How much state | 75% of the heap; history and logs share what is left up to 81% | Half the heap, as a log grows to its checkpoint's size. The 15 namespaces put 426 MiB on one heap of 616 MiB. |
| The heap's share of the machine | Still 60% | More: on 1 GB the rest is needed for the JVM, direct buffers and the kernel |
| How a primary learns of its backups' room | A report in each heartbeat, which released nodes ignore | A new message, which they refuse; or acknowledgements, which an idle group does not send |
| Writes that outrun a report | Each report grants a window, which shrinks with the free memory. A closed window delays writes and refuses none. | Subtracting admitted writes from the reported room: overwrites would cause final refusals, and several primaries would spend the same room |
| The refusal | A log entry that consumes the request number | An unlogged one: the client's next write, perhaps a resignation, would be out of order, and a retry of an executed write would be reported as not applied |
| The refusal below feature level 2 | A compaction of revision 2^63 - 1, which fails on every release; the primary translates the result | Waiting for the upgrade. A released primary that answers the retry reports `FUTURE_REVISION`, which also means not applied. |
| Placement | Gossip carries free bytes as a hint; the receiver reserves when it issues the permit | The hint alone: concurrent repairs count on the same bytes |

## Accuracy

Three nodes with heaps of 308 MiB, filled until they refused. The heap is measured after a full collection, less the 14 MiB of an empty node.

| State | Accounted, with history and log | Heap |
|---|---|---|
| 2.5 million keys with 8-byte values, before the 32 bytes per key below | 218 MiB | 230 MiB, and 208 MiB after a restart |
| Values of 1,000,000 bytes | 214 MiB | 216 MiB |
| Values of 1 MiB | 212 MiB | 167 MiB, which omits the unusable quarter of each region |
| 746,000 sessions | 228 MiB | 134 MiB |

Regions are now 4 MiB. With the default of 1 MiB on small heaps, a value of 1 MiB takes two.

A full node is slow. In `full-nodes` the heaps held up to 510 of 616 MiB after a full collection, and a node had 2 to 72 of those
collections in 85 s, with pauses of up to 124 ms on a loaded machine. The alert therefore fires at 80% of the limit.

## Failures and wrong guesses

- **A deletion ended two full nodes.** The history copied each deleted value while a running checkpoint still held the original, and a
  full node checkpoints most of the time. `full-nodes` had passed, since no namespace there is half a heap. The history now keeps a
  reference while a snapshot is open, and each key is accounted with 32 bytes for the indexes of its deletion.
- A restarted node reported an empty heap until its first tick, and a full namespace accepted writes.
- A member that had no room for a checkpoint kept asking, which kept that checkpoint pinned, so it was never offered the small one
  that followed a deletion. An unused offer now expires.
- The etcd API counted a range that it was still assembling as unread, and closed healthy clients as stalled.
- The scenario's native reads were never refused, because the Java client retries `OVERLOADED`. It now also sends a burst from plain
  sockets, and requires refusals that name a budget. Bursts of ranges got none, since a node starts no range for a connection with unsent
  responses, so they read single values of 1 MiB.
- The etcd API put the budget in the description of a refused write, where clients expect etcd's text. It is now only in the trailer.
- Forced recovery held a serialized and a loaded copy of a replica, with no reservation. It now frees the first while it loads the second.
- The first form of the scenario used automatic placement. With zones of 2, 2 and 1 nodes, the single node was in every group and
  the only one to fill.

## Not covered

- Client registrations and the cached results of deletions are accounted but never refused, because deletions need them. Their limits
  per namespace bound them.
- Forced recovery reserves the size of the survivor's executed state, not what its uncommitted commands add.
- The balancer does not move replicas away from a full node that is no heavier than the others.
- The queues between nodes keep their own limit per connection. Write and download windows keep them short on a full node.

## A transfer's pin

A state transfer kept its source's log until 88% of the heap was in use, which is also where writes are refused. `MemoryBudgetTest` then saw 66 refusals on a node whose
state was at 59% of its limit. The pin now ends at 85%, where writes are only delayed.

## Later changes

Testers ended nodes in over twenty ways that this design did not cover. The present limits, and their reasons, are in
[the slow member](../bugs/paused-node-exhausts-heap.md), [overwrites](../bugs/overwrites-exhaust-heap.md), [kept values](../bugs/keep-value-exhausts-heap.md) and
[transfers](../bugs/transfer-restarts-on-full-node.md).
