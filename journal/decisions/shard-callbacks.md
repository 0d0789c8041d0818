# Ordering and timing out shard callbacks

## Problem

Each membership had its own serial executor, and `Session.close()` of an expired session returned at once. A worker that
was paused beyond its TTL rejoined while its old `onReleased` calls were still queued. They then stopped shards that the
new membership had started: with 20 ms per callback, it owned 50 shards and ran 33 to 42.

## Which callbacks to order

| Option | Consequence |
|---|---|
| Only make `close()` wait | Misses applications that rejoin from `whenEnded()`. |
| Order by listener object | Misses an anonymous listener per session, which the manual showed. |
| Order every grant of a shard in the process | One hung worker blocks the other workers of its process, and static state leaks between simulated processes. |
| **Order within a client by listener or worker name, and make every close wait** | Covers both styles. A new client is ordered by the close of the old one. |

A grant whose predecessor has timed out and still runs is resigned as a failed acquisition. Waiting would show the shard
as owned while nothing runs it.

## Serial listeners

Released listeners were promised one call at a time and indexes below their count, so the overload without options keeps
both. The first design counted the release timeout from the request. For 2,000 shards at 50 ms each, that would move 1,400
shards whose listener had not been told. It now counts from the start of the callback that causes the delay. Running the
queue past a hung callback was rejected: it would race with a listener that has no locks.

## `shards join`

A program behind a pipe has no `isOwner`, and may have no way to fence. It is therefore killed at the release timeout,
where a Java listener is left running. The cost is that its other shards move too.

`elect` ends its command when renewals fail. Doing that here would restart every worker in a cluster outage, and a restarted
predecessor counts as a new process and displaces its successor. So the watchdog has a deadline only while the program holds
a shard, and `shards join` opens a new session by itself. A drift margin of 30% makes the client report the loss early
enough for an answer, without a second timer.
