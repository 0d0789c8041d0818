# A member without memory was offered the same oversized checkpoint forever

**Found by** `MemoryPressureTest.rebootedBackupThatStaysBehindDelaysNoOverwriteAndRecoversAfterADeletion`, after an unrelated change had shifted its random draws. Before that change it failed for 12 of 50 seeds,
but not for the two that run by default.

**Cause.** The primary took a snapshot that held 3.2 MB of deleted keys as history, and executed their compaction before its next tick. The peak size since the snapshot was measured only at ticks, so
it never included that history. Nothing counted as obsolete, an idle group wrote no further checkpoint, and the member kept refusing this one.

**Fix.** The peak starts at the size of the snapshot (`GroupBudget.onSnapshotTaken`).
