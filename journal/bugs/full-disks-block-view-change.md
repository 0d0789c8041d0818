# Full disks block a view change

**Found by** an independent tester (a model).

**Symptom.** Three nodes held 140 MB of keys with 100 MiB of free disk each, and took ephemeral puts until those timed out. After the primary was killed, reads failed
for at least 118 s. `status` named the remedy, and they resumed 2 s after space was freed. In the simulator the failure of the current backup stopped writes too,
and 750 KB of new ephemeral keys on disks far beyond their limit sufficed.

**Cause.** `EntryFilter` let only the backup that the quorum needs exceed its limit. The other one fell behind, and still refused the committed entries once the group needed it.

**Fix.** A member that is short of disk space follows the log unless a majority of the others is reachable and has room. Its heap still bounds it: it stops 2 MiB beyond the
point at which a primary stops all writes, or at the largest state that it can load. It takes at most a sixteenth of the free disk space per 100 ms.

**Test.** `MemoryPressureTest.overcommittedGroupServesReadsAfterItsPrimaryFails`, `deletionFreesAnOvercommittedGroupAfterAnyMemberFails` and
`groupWhoseEphemeralKeysGrewBeyondAllDiskLimitsToleratesAFailure` failed without the fix. The case was not repeated on real processes.

**Cost.** If all disks are full, all members now store the log, and not only a majority.
