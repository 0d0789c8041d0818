# A deletion and restore blocked locks, although an earlier restore's wait had ended

**Found by** an independent tester (a model). A namespace came from a restore, and later had a lock with a TTL of 5 minutes. After an ordinary
backup, deletion and restore, its locks waited again.

**Cause.** The deletion inferred an unfinished [wait for locks](lock-outlasts-replacement.md) from the group's successor delay, which the TTL
of an earlier lock also raises.

**Fix.** A sealed group of feature level 3 reports `lock_delay_elapsed` if neither hold of its activation remains. Only that report omits the
wait, so a missing field shortens nothing.

**Tests.** `LockReplacementTest.secondRestoreGrantsLocksAtOnceIfTheLockDelayOfTheFirstHasElapsed` and
`secondRestoreDelaysLocksIfOnlyTheGrantDelayOfTheFirstHasElapsed`.

**Cost.** `NamespaceInfo` has one more field.
