# A failed owner's shards bypassed their standbys if their moves were queued

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** With `--standbys 1 --max-moves 2`, a new worker got 8 to 10 of a failed owner's 40 shards unprepared, although each had a prepared standby.

**Cause.** A standby took an ownerless shard only from an assignee whose preparation was running. That was a wrong test for "the assignee is not ready", and [took reserved shards](restart-loses-shards-to-standbys.md) too.

**Fix.** One rule replaces it. When a shard loses its owner, a prepared standby precedes an unprepared assignee, unless the shard is pinned, reserved or already released for that assignee.
The assignee becomes a former worker, so its handoff continues from the standby. Balancing waits for that grant, or the assignee would get other shards.

**What failed.** Counting the shard's load for the assignee instead of waiting did not reserve its capacity, so a worker with a maximum got other shards.

**Cost.** Such a shard is granted twice, both times prepared.

**Test.** `ShardMovesTest.failedOwnersShardsGoToTheirStandbysAlthoughTheirMovesAreQueued`.
