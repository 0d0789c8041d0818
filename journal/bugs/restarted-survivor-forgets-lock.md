# A lock in a survivor's uncommitted entries got a second holder

**Found by** an independent tester (a model). A lock of 600 s was the last write. Two members lost their disks, and the former primary restarted. After a forced
recovery, the lock had a second holder 100 s after its acquisition.

**Cause.** A restarted replica's commit number [lags its log](forced-recovery-drops-survivor-writes.md). The recovery copied the keys of the whole log, but took the delay, the quota and
the revision from its committed part. The deletion of a lost namespace did the same.

**Fix.** If the best log has uncommitted entries, its node applies them to a private copy and describes that. The longer delay and the higher revision count.
A survivor of an earlier release has no such call, and [must be upgraded first](deletion-trusts-outdated-primary.md).

**Tests**, which failed before. In `LockReplacementTest`: `forcedRecoveryWaitsForALockInTheUncommittedLogOfItsSurvivor`, `deletionWaitsForALockInTheUncommittedLogOfItsSurvivor` and
`forcedRecoveryKeepsAQuotaFromTheUncommittedLogOfItsSurvivor`.

**Cost.** One more call. Such a recovery builds two copies, one after the other, and such a deletion builds one [if it has the memory](lost-namespace-deletion-needs-memory.md).
