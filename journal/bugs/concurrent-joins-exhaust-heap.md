# Concurrent joins and drains exhaust the heap

**Found by:** Independent testers (models).

**Symptom.** 24 concurrent joins of sets with 50,000 shards were all admitted, and the nodes entered a crash loop. So did a drain of six admitted sets
of the maximum size.

**Cause.** Each join was compared alone with the last report, and took only its encoded size from the window. A releasing shard takes three times what
was accounted.

**Fix.** A join's growth, with its value in every shard, is its cost in the window and in `WriteBacklog`. A shard is accounted as if it were
releasing.

**Test.** `MemoryPressureTest.concurrentJoinsAreRefusedOnceTheirShardsDoNotFit`, `HeapAccountingTest` (releasing shards).

**Cost.** A set of 65,536 shards counts as about 80 MB.
