# The deletion of a lost namespace without locks blocked its name for 21 hours

**Found by** an independent tester (a model). The survivor lacked the memory for a copy, and its last entry was a transaction without a comparison that wrote data with a lease of 20 hours.

**Cause.** The [upper bound of the wait](lost-namespace-deletion-needs-memory.md) counts every put of a transaction as a lock, and a put that keeps its session as a lock of any session.

**Fix.** A bound above both the committed delay and 5 minutes is not used. The deletion is refused as before the bound existed, and names the larger heap.

**Still open.** That refusal. An exact wait requires executing the entries.

**Tests.** `LockReplacementTest.deletionNeedsACopyIfAnUncommittedEntryMayBeALongLock` failed before. Its `deletionWaitsForAnUncommittedLockOfASurvivorWithoutMemoryForACopy` is now expected to fail.
