# Deleting a namespace during a long wait for locks blocks its name for 25.2 hours

**Found by** an independent tester (a model), who restored a backup with a lock of 30 days, and deleted the successor to follow the manual's remedy.

**Cause.** The seal inherits [24 hours](bug-lock-above-one-day.md) of the wait, and a deletion keeps the name until its wait ends.

**Open.** The manual now says to restore under another name. Neither of two changes was implemented. A refusal would leave the namespace undeletable for up to 100 years.
Passing the wait to the name's next group needs a new record that survives the loss of the catalog, or a lock gets a second holder.

**Test.** `LockReplacementTest.deletionDuringALockDelayLeavesTheNameUsable` is expected to fail.
