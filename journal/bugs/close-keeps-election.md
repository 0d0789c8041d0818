# A close kept the session's elections until its shards were released

**Found by** an independent tester, with a Java worker whose `onReleased` takes 15 s.

**Symptom.** The leader was deposed at once, and its successor was elected after 15.2 s.

**Cause.** A closing session omitted its resignations, because the close would end them, unless it waited for successors. But the close also waits for the shard callbacks.

**Fix.** A close withdraws every candidacy at once, and omits the resignations only if no shard is running. That costs one write per election and shard set.

**Test.** `ShardRejoinTest.closeResignsFromElectionsBeforeItsShardsAreReleased`.
