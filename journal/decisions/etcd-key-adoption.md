# When a failed etcd Lock may withdraw its key

## The problem

A node removes the key of a Lock or Campaign that has failed, or the queue would wait for its lease. If the node is paused or the cancellation is delayed, the client can meanwhile
read its key through another node and rely on it. The removal then gives a second holder: 3 of 3 rounds in an independent tester's script, as with etcd 3.4.23.
[Two earlier fixes](../bugs/etcd-withdrawal-after-adoption.md) recognized transactions that create the key if it is absent, and rewrote it. A plain read stayed open.

A [release ticket](release-tickets.md) cannot order the withdrawal. Its proof needs a PING that the client acknowledges while the call is still open, and a withdrawal begins only after the call has ended.

## The rule

1. **The first key of a queue is never withdrawn.** Any read, listing, Leader call or watch that has shown a key as the leader therefore stays true.
2. **A call that names a waiting key adopts it**, and the withdrawal excludes adopted keys. The state is two spare bits of the key's record, so it needs no table, heap or cleanup,
   takes no revision, and survives checkpoints and view changes. A transaction adopts at its execution. A read of a waiting key that a Lock wrote is refused, and its node logs an adoption and reads again.
3. **A Lock confirms with a PING that it is not cancelled before it writes.** Otherwise a call that a paused node reads late would take a free lock, and rule 1 would keep it.
   Meanwhile it [reads from the namespace](../bugs/etcd-lock-written-after-outage.md), so that a call which ends during an outage writes nothing.

This replaces the walk over a transaction's result with its second write and its `DATA_LOSS` case. The rewrite of the Go client's recipe remains only below feature level 5, for the withdrawals of 0.4.0 nodes.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Marks in the primary's memory | A new primary knows none. It would have to keep the key of each call that times out during a failover, which is when most do. |
| A mark that each replica derives from the log | A replica that starts from a checkpoint has none, so a rolling restart would make long waiters permanent. |
| One revision per session | A session that fences with one lock could no longer withdraw from the queue of another. |
| The reading node rewrites each `NAME/LEASE` that it returns | Service registries have such keys too. Their reads would cause events. |
| Each listing adopts what it returns | One dashboard, or one waiter of the Go client that reads its predecessor, would make each later timeout block the lock for a lease's lifetime. |
| Each waiter holds a standing ticket, and a listing waits until its node has sent a PING | It closes the last case, so that case is not impossible. But each listing would cost a round trip to every waiter, a stalled waiter would delay it by 1 s, and the primary needs a channel to the waiters' nodes and the replicated mark as well. |

## What remains

A client that finds its key *waiting* in a listing or a watch after a failed call, and later takes the lock without naming that key or reading the queue again, can still be a second holder.
No known client library does that. `EtcdQueueTest.failedLockKeepsAWaitingKeyThatWasListedAfterTheCancellation` is expected to fail.

**Second reader** (a model). No ordering closes this, not even the standing ticket: the client can equally rely on a listing or an event from *before* its cancellation, which the nodes cannot tell from a dashboard's.
The only complete fix never withdraws a key that anybody has seen. A correct client that times out and keeps its lease alive then blocks the lock for good, which is [an earlier bug](../bugs/failed-lock-calls-leave-keys.md).
A watch of the whole queue is safe as it is: a withdrawn key has a predecessor, so its deletion is reported before it could lead.

## Cost

These are counts, not timings.

- A Lock or Campaign takes one more round trip to its client.
- A call that fails while its key is first, or after a call has named that key, leaves the key until it is repeated or its lease ends. etcd too leaves the key if its Lock fails during the write or the response.
- The first read that names a waiting key costs a log entry, and waits while coordination writes do. A holder's reads cost none, unless its queue has 64 or more keys and cannot be indexed.
- A checkpoint of level 5 can have the two bits set. Earlier releases cannot run at that level anyway.
