# A known lock with a TTL above 24 hours got a second holder

**Found by** the authors (models), as an open case of [locks across a replacement](lock-outlasts-replacement.md).

**Cause.** Every wait for earlier locks was limited to 24 hours.

**Fix, from feature level 3.** After a restore or forced recovery, locks wait for the whole TTL, up to 100 years. A deletion is refused while a session that may hold a lock
has a TTL above 24 hours, because nothing could end its wait after the seal. The operator revokes the session first. A lock that is acquired between that check and the seal counts in full.

**Still open.**

- Below level 3 the limit stays: a primary of 0.2.0 refuses a longer delay, and the wait there covers all grants.
- A second replacement during such a wait inherits only 24 hours of it. The old lease no longer exists, so nobody can revoke it, and a holder that is cut off is indistinguishable
  from one that has stopped. Either some command can end the wait early, or one conditional put with etcd's longest lease disables locks permanently, in the namespace and in
  every restore of its backups. This limit is that command: back the successor up, and restore that backup.

**Tests**, which failed before. In `LockReplacementTest`: `deletionIsRefusedUntilALockWithATtlAboveOneDayIsRevoked`, `forcedRecoveryDelaysLocksForATtlAboveOneDay` and
`restoreDelaysLocksForATtlAboveOneDay`. `LifecycleTest.lockWithATtlAboveOneDayCountsInFullFromFeatureLevelThree`. Its `lockDelayAboveOneDayCountsInFullForTheNextSuccessor` and
`lockWithATtlAboveOneDayCountsInFullAtFeatureLevelTwo` are expected to fail.

**Cost.** Longer waits, also for data that a transaction wrote with such a lease. A replica counts the wait anew after its restart.
