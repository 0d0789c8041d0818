# A forced recovery applied a write that only a backup had stored

**Found by** the author of [the refusals](forced-recovery-guesses.md), as an expected failure.

**Symptom.** A primary sends a write to one backup, and crashes before it has stored it. The next view drops the write, and a read shows that. That backup is later the only survivor, and `force-recover --yes` applies the write.

**Cause.** The recovery counted the primary among the holders of a backup's log, so that in a group of three each backup's log had reached a majority.

**Fix.** Only reachable replicas count. Other uncommitted changes need `--keep-uncommitted` or `--drop-uncommitted`. A sync on the primary before each Prepare would avoid that decision, and double the disk latency of every write.

**Test.** `RecoveryPreviewTest.writeThatOnlyABackupHasStoredIsNotApplied`.

**Cost.** `--yes` alone is refused if the survivor has restarted or a write was in flight, although such writes were nearly always acknowledged. A prompt already asked about them.
