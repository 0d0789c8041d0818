# Deleting a namespace during a long wait for locks blocks its name for 25.2 hours

**Found by** an independent tester (a model), who restored a backup with a lock of 30 days, and deleted the successor to follow the manual's remedy.

**Cause.** The seal inherits [24 hours](lock-above-one-day.md) of the wait, and a deletion keeps the name until its wait ends.

**Fixed in part.** While such a wait of over 5 minutes is pending, the deletion of a serving namespace that has keys is refused before the seal. The refusal states how long the name would be unusable.

**Still open:** an empty or lost namespace is deleted with the whole wait. Refusing that too would leave it undeletable for up to 100 years, so deleting the keys is how an operator accepts the wait.
Passing the wait to the name's next group was not implemented: it would never elapse while the name is unused, and a restore under another name trusts a finished deletion.

**Tests.** `LockReplacementTest.deletionDuringALongLockDelayIsRefusedUntilTheDelayEnds` failed before. Its `deletionDuringALockDelayLeavesTheNameUsable` is expected to fail.

**Cost.** `NamespaceInfo` has one more field. It is 0 once sealed, so no logged result changes.
