# A node that returns to a grown namespace cannot start

**Found by:** An independent tester (a model).

**Symptom.** A node with 256 MiB downloaded a checkpoint of 130 MB whose state needs 310 MB, and exited at each start.

**Cause.** The reservation took the file size for the heap, and the log after the checkpoint was not limited.

**Fix.** `SnapshotMeter` estimates the heap while the download is read, and `DownloadAdmission` abandons it once that does not fit. It remembers the
ratio for a minute, so that the same offer is not downloaded in a loop. A wiped replica, which installs a checkpoint undecoded, measures it first.
`EntryFilter` limits the log. The offer could not carry the size, because released nodes refuse longer messages.

**Test.** `MemoryPressureTest.returningNodeRejectsACheckpointWhoseFileFitsButWhoseStateDoesNot`.

**Cost.** A wiped replica reads its checkpoint once more before it votes.
