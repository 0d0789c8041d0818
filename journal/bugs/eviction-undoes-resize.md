# Evicting a set's last worker undid a resize

**Found by.** An independent tester (a model).

**Symptom.** A set was resized from 4 to 8 shards, and its only worker was evicted. When that restarted with its count of 4, the set had 4 shards again, and a worker with the count 8 was refused.

**Cause.** Only the records of absent workers kept a set for 15 minutes. An eviction removes the record, as does a half-used election budget.

**Fix.** From feature level 3 on, a set has its own retention timer, which starts when its last member or reservation ends. A resized set is not dropped while it runs.

**Test.** `ShardContinuityTest.resizeOutlastsTheEvictionOfTheLastWorkerForTheRetentionTime`.

**Cost.** One field in snapshots and one timer per set without members. A resized set keeps its budget and refuses other counts for 15 minutes after an eviction too.
