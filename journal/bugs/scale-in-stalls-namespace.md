# A scale-in stalls the namespace

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** 9,000 workers share six sets of 2,000 shards, and half of them close their sessions. The closes took 41 s instead of 2.8 s, views changed, and live workers lost thousands of grants.

**Cause.** The fix for [the limit of 32 compared workers](only-32-workers-are-compared.md) listed all tied workers in each log entry that moved a shard.

**Fix.** That change is reverted. A list that grows with the entry's moves was not built: it would leave the limit in place for single moves.

**Cost.** The limit of 32 is a known issue again.

**Test.** `ShardDeployTest.reassignmentOfOneShardDoesNotListAllTiedWorkers` failed without the fix.
