# Checkpoints fill the disk

**Found by:** An independent tester (a model).

**Symptom.** Three nodes with disks of 400 MB held about 100 MB. Overwrites of one key caused ENOSPC within 15 s. With one node down, the group then stopped.

**Cause.** Each checkpoint and download was compared with a measurement that was up to 500 ms old, and that knew nothing of files in progress. A checkpoint could
be queued ahead of the deletion of an obsolete one, so three files existed. Several groups could likewise count on the same free space.

**Fix.** `DiskReservations` charges each checkpoint and download from its admission until a measurement that began after its write. While another file is
reserved, a new one must also leave half its size, at most half of the WAL's share, for the WAL. So must a checkpoint while an obsolete file awaits deletion.

**Rejected.** An unconditional margin: without other files, waiting frees nothing, so it would stop writes for good on a disk where the checkpoint fits.

**Test.** The three cases of `CheckpointDiskSpaceTest` failed without the fix. `DiskReservationsTest` covers the margin and overlapping measurements. The tester's
script passed with and without the kill, once each, with at most two files at once.

**Cost.** On a nearly full disk, a checkpoint waits for the next measurement, and a download for the next offer. It may wait for other groups' files.
