# A lost namespace cannot be deleted without memory for a copy

**Found by** an independent tester (a model). The namespace used 76% of the memory of its restarted survivor, and the deletion failed with `QUOTA_EXCEEDED`.

**Cause.** The survivor [finds the locks of its uncommitted entries](bug-restarted-survivor-forgets-lock.md) by applying them to a copy.

**Open.** The error names the remedy, a larger heap. Ignoring those entries gives a lock a second holder. An upper bound from the commands themselves was not tried.

**Test.** `DisasterRecoveryTest.lostNamespaceIsDeletedWithoutMemoryForACopy` is expected to fail.
