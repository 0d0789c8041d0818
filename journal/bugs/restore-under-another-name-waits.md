# The restore of a deleted namespace under another name delayed its grants

**Found by** an independent tester (a model), by reading. The manual promises no wait once the backup's own namespace is deleted.

**Cause.** The restore looked for that deletion only in the record of the new name.

**Fix.** It reads the record of the backup's source. If that name is in use again, the wait remains, because a backup does not name its group.

**Test.** `LockReplacementTest.restoreOfADeletedNamespaceUnderAnotherNameDoesNotWait`.
