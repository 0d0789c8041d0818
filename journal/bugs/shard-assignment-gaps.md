# Shards stayed unowned or did not return, and an earlier count was refused

**Found by.** An independent tester (a model).

**Symptom.** After a resize, a shard had no owner although the workers' capacities sufficed. One failed `onAcquired` in a takeover moved 14 of 20 shards for good.
After 35 resizes, an earlier count was refused.

**Cause.** Shards moved only to even the spread. A backoff forgot whose the shards in transit were. A set kept 32 counts.

**Fix.** A chain of workers passes on low indexes to make room for a high one. The chain is computed first, because balancing would undo an incomplete
one for ever. Shards in transit return after the backoff. A set keeps every count. It needs feature level 3.

**Test.** `ShardContinuityTest.shardsMoveToMakeRoomForThoseThatFewWorkersAccept`, `successorGetsItsShardsAfterOneHasFailed` and `everyEarlierCountIsAccepted`.

**Cost.** Four bytes per distinct earlier count.
