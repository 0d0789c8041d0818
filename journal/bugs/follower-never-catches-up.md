# A continuous backup took full backups for ever

**Found by** an independent tester (a model). With 100 MB of keys, 4 MB/s of overwrites and a link of 100 Mbit/s, the follower logged a gap and took a full backup every 10 s. After 100 s with
`--retention 10s` it had 10 full backups, 1 GB, and no change.

**Cause.** It opened its watch only after the full backup, and the namespace had compacted that revision by then. Files expired only after a successful commit.

**Fix.** The watch and the log start with the full backup, as they already did for periodic ones. The log has a temporary name until that backup is complete, so the format and the restore are unchanged.
Publishing it at once would have made the latest state unrestorable for that time, and a missing full backup indistinguishable from an unfinished one.
The same load now gives no gap, one full backup and 40 MB of changes.

**Test.** `BackupFollowerTest.changesDuringAFullBackupAreLoggedBeforeTheyAreCompacted`.

**Cost.** The first full backup shares the link with the changes.
