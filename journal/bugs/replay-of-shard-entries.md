# A restart takes a minute after joins and leaves of a large shard set

**Found by:** An independent tester (a model).

**Symptom.** After a worker had joined and left a set of 20,000 shards 325 times, a namespace of 42 bytes served 64 s after a restart of all nodes.

**Cause.** The [earlier fix](replay-of-long-entries.md) made a checkpoint due by the charges of `WorkBudget`, which only key operations make.

**Fix.** `ReplayCost` counts the other work of short entries: changes of shards and elections; scans of sets, workers, sessions and timers; the length
of values that compare equal; and the value that a failed compare-and-set returns. It is separate from `WorkBudget`, so entries execute and are suspended
as before. The threshold also grows with the heap of the state, because the file size understates the cost of a checkpoint of shards or sessions.

**Test.** `MemoryPressureTest.joinsOfALargeShardSetCauseACheckpointAlthoughTheirLogIsShort` and `ReplayCostTest`. With the fix, the tester's
script read after 2 s, following 385 cycles.

**Cost.** A checkpoint after about ten such cycles.
