# One shard that could not be prepared kept a new worker idle

**Found by.** An independent tester (a model), with two Go workers and 24 shards.

**Symptom.** The new worker failed all preparations for its first half second, and afterwards only that of shard 23. After 70 s it had no shard, and its backoff was still doubling.

**Cause.** After a backoff, a worker gets one shard to show whether it has recovered. The planner is deterministic, and a failed preparation restores the placement. So it selected shard 23 each time.

**Options.**

| Option | Verdict |
|---|---|
| Remember the shards that have failed on each worker | Up to one entry per shard and worker, and it needs an expiry. |
| Take the next lower index each time | A range of failing shards, such as those of a resize, costs 64 s per shard. |
| **Select by the multiples of the golden ratio, among the donor's movable shards** | Chosen. One byte per worker. The first selection is the same as before, and any range is left after a few attempts. |

**Limit.** A new primary starts the sequence again.

**Test.** `WarmHandoffTest.shardsThatAlwaysFailDoNotKeepARecoveredWorkerIdle`.
