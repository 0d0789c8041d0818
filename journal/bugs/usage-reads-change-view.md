# A burst of getUsage calls changes the view of a namespace with many shard sets

**Found by** an independent tester (a model), on real processes.

**Symptom.** With 8,000 shard sets, 8,000 concurrent calls of `getUsageAsync` changed the view in 3 of 5 runs.

**Cause.** The response names and sums all sets, but counted as a small read: it was neither time-sliced nor refused.

**Fix.** Beyond 64 sets it is a scan, and it is refused while its client does not read. Like other reads, it is withdrawn if it exceeds a budget.

**Tests.** `ScanSchedulingTest.infoOfManyShardSetsIsRefusedOnceItsCallerIsNotWritable`.

**Cost.** Under such a load the call can be refused with `OVERLOADED`, which the client retries.
