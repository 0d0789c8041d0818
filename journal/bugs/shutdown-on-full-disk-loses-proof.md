# A shutdown on a full disk forced a recovery

**Found by:** An independent tester (a model), as a lead. The simulator reproduced it.

**Symptom.** After SIGTERM on a full disk, a node had to recover, although it would have resumed after SIGKILL.

**Cause.** It revoked the watermark, and then could not write the shutdown record.

**Fix.** It writes and syncs `shutdown.tmp`, revokes the watermark, and renames the file. No start reads the temporary file, so the two proofs still never
exist together. If the write fails, the state is that of a crash before the shutdown. A failed rename still costs a recovery.

**Test.** `CleanShutdownTest.nodeWithAFullDiskKeepsTheWatermarkAndItsCopyDoesNotResume` failed without the fix. `crashAtAnyStepOfAStopLeavesAtMostOneProof` covers the new steps.

**Cost.** One rename per shutdown.
