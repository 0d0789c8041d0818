# Overwrites fill the disk

**Found by:** An independent tester (a model).

**Symptom.** On file systems of 600 MiB that were full by `disk_bytes`, overwrites caused ENOSPC, and the group stayed down.

**Cause.** A log could grow to the size of its checkpoint, and the WAL takes several times its live records. Only 75 MiB were kept for it.

**Fix.** Logs and history stay within an eighth of the space beside the next checkpoint, and writes wait at that limit. A small file system keeps a
quarter for the WAL. No checkpoint or download starts unless it fits, and a backup stays behind before its disk is full.

**Test.** `MemoryLedgerTest.logIsLimitedToWhatTheDiskHoldsBesideTheNextCheckpoint`, `MemoryPressureTest.pausedBackupStaysBehindIfItsDiskIsTooSmall`.

**Cost.** A nearly full disk gets a checkpoint for every 8 MiB of writes.
