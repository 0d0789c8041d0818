# Evicting a broken successor ended its healthy predecessor

**Found by.** An independent tester (a model), with Go workers.

**Symptom.** A successor with the same instance id hung in its preparations, while its predecessor served. After `shards evict` with the successor's name, the predecessor was told that it was replaced,
and exited. The successor joined again, and was left as the only process of that instance id.

**Cause.** An eviction removed the worker's record, which both processes share, and that completes every takeover.

**Fix.** The record stays if it has a predecessor that the eviction's argument does not match. The end of the successor's session then reinstates that one. The instance id, or a name that both have, still evicts both.
Only feature level 4 has such predecessors, so earlier logs execute as before.

**Test.** `WarmHandoffTest.evictionOfABrokenSuccessorReinstatesItsPredecessor` and `evictionByInstanceIdEndsThePredecessorAndTheSuccessor`.
