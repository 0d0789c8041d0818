# Releases of just under 100 ms made a warm leave slow

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** A worker with 256 prepared shards and a parallel `onReleased` of 50 ms left in 17 to 20 s. With 300 ms it took 2.4 s.

**Cause.** `ReleasePacer` raised its quota only after a round of over 100 ms.

**Fix.** After a round of the least quota, the next has that quota once per 20 ms of its duration. If the larger round takes over 1.5 times as long, its releases have queued, and the quota falls back.

**Rejected.** A lower timeout would double the quota of serial callbacks without end, and each shard is unserved while it waits in their queue.

**Cost.** With serial releases of 20 to 100 ms, every second round queues 2 to 5 of them.

**Tests.** `ShardMovesTest.leaveWithPreparedStandbysAndShortReleasesEndsWithinEightSeconds` and `ReleasePacerTest`.
