# Results of ranges with a few large values exhaust the heap

**Found by:** an independent tester (a model), in the fix of [cached results](cached-results-exhaust-heap.md).

**Symptom.** Pipelined transactions in 12 namespaces each read 16 small values and three of 1 MB. All nodes exited, and again after a restart.

**Cause.** `WriteCost` extrapolated a result from the first 16 records of its range, and ignored unapplied puts into the range.

**Fix.** The cost is an upper bound. A range of up to 256 records is measured, and a longer one is assumed to hold the namespace's largest records
(`RecordSizes`). Unapplied puts are added.

**Test.** `WriteBacklogTest.cachedResultCountsALargeValueBehindSmallOnes`.

**Cost.** In a namespace with large values, writes that read part of a long range are admitted more slowly than their results require.
