# Shards moved before their `onReleased` had started

**Found by.** An independent tester (a model).

**Symptom.** With serial callbacks, one `onReleased` of 40 s made all queued shards move after 30 s. The worker ran them beside their new owner for 10 s.

**Cause.** The release timeout of a queued shard counted from the start of the callback ahead of it.

**Fix.** A grant is given up only once its own callback has started. If a callback never returns, three properties conflict: one callback at a time, no move
before `onReleased`, and no shard kept for ever. The first yields, because only the second protects against two owners. After twice the release timeout, and at least 15 s beyond it,
`ShardCallbackQueue` continues on another thread, still in order. If a second callback blocks too, the rest start at once; 2,000 shards would otherwise
take 16 hours. Callbacks that the application's executor has not started by then run on the shared pool.
A first version did so after one timeout, and a random load then showed thousands of overlaps among callbacks that were only slow.
Interrupting the callback was rejected: it closes the application's channels, and does not end a deadlock.
This replaces the decision in [../decisions/shard-callbacks.md](../decisions/shard-callbacks.md).

**Test.** `BlockingCallbackTest.serialReleasesBypassACallbackThatOutlastsTwoReleaseTimeouts` and `listenerThatBlocksInEveryReleaseKeepsNoShard`; `ShardCallbackQueueTest`.

**Cost.** A serial listener can get `onReleased` beside a callback that has outlasted two release timeouts. One that blocks in every callback keeps its shards for four timeouts instead of one.
