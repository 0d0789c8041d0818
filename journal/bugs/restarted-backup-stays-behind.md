# A backup stays behind after a restart, although its state fits

**Found by:** A reviewer (a model) suspected it, and restarts of real nodes under 125 overwrites a second showed it.

**Symptom.** A full node, or one far beyond the limit of `disk_bytes`, followed its group until it was restarted. It then stayed behind: for about 10 s with a full heap,
and until the writes stopped with a full disk. In the simulator it also stayed behind after the writes.

**Causes.**

1. A node refuses entries while it loads its state. A backup reports each gap once, and again only in reply to a `Commit`. A primary sends none while it sends a
   `Prepare` every 60 ms, until 4 MiB are unacknowledged.
2. Beyond its limit, a replica may grow by 64 KiB from its admitted size. That size stopped following the load once 64 KiB of entries had arrived, and ignored a
   downloaded checkpoint. The rest of the stored state then counted as growth.
3. Unexecuted overwrites counted as growth too, so a backup caught up more slowly than clients wrote.

**Fix.** `GroupBudget` replaces one `Prepare` behind the gap with the equivalent `Commit`, at least 200 ms after a refusal, if the entry fits or the quorum needs
it. The admitted size follows every load and download. If only the disk is short, unexecuted entries may take a sixteenth of its free space in 100 ms.

The fixes for 2 and 3 alone passed in the simulator, but the real node still stayed behind. That showed cause 1.

**Test.** `MemoryPressureTest.fullBackupCatchesUpAfterARestartUnderSmallWrites`, `backupBeyondItsDiskLimitCatchesUpUnderOverwrites` and
`backupBeyondItsDiskLimitFollowsTheLogAfterADownload`.

**Cost.** A replica beyond its limit can grow by 64 KiB and one entry twice per restart, instead of once.
