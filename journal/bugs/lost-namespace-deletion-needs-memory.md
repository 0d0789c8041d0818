# A lost namespace could not be deleted without memory for a copy

**Found by** an independent tester (a model). The namespace used 76% of the memory of its restarted survivor, and the deletion failed with `QUOTA_EXCEEDED`.

**Cause.** The survivor [finds the locks of its uncommitted entries](restarted-survivor-forgets-lock.md) by applying them to a copy.

**Fix.** If the copy is refused, a deletion asks the survivor for an upper bound of the wait (`GrantDelay.computeUpperBound`). It reads the uncommitted entries without executing them, and
counts the TTL of every session with which one of them could acquire a lock. Ignoring those entries would give a lock a second holder.

**Tests.** `DisasterRecoveryTest.lostNamespaceIsDeletedWithoutMemoryForACopy` and `LockReplacementTest.deletionWaitsForAnUncommittedLockOfASurvivorWithoutMemoryForACopy` failed before.
`LifecycleTest.upperBoundOfTheSuccessorDelayCountsOnlyPossibleLocks` covers the kinds of command.

**Cost.** One more kind of call. Such a deletion can wait longer than necessary, as for a lock attempt that would have failed. A bound above 5 minutes [needs the copy again](estimated-deletion-waits-for-data-lease.md).
