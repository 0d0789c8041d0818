# A restore did not wait for the locks of a lost group

**Found by** an independent tester (a model), by reading. A group was lost without a survivor, and replaced after the minimum wait.
After the deletion of its successor, a restore granted at once, although the backup knew a lock with a TTL of 4 minutes.

**Cause.** The name's record described only its latest deletion, which had sealed its group.

**Fix.** The record keeps a revision limit of the latest group that ended without a seal. A backup below that limit waits if it knows
a TTL above the minimum wait.

**Rejected.** A permanent flag would delay every later restore of the name.

**Test.** `UnsealedSourceTest`.

**Cost.** Such a backup also waits if a forced recovery has already waited for the same lock.
