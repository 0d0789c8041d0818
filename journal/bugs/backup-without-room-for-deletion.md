# A backup that the quorum needed had no memory for a deletion

**Found by** [a scripted test with other seeds](failures-from-one-random-draw.md#the-open-one).

**Symptom.** No member had the disk space for a checkpoint, one backup had fallen behind, and another member failed. The namespace then accepted no write, not even a deletion.

**Causes.** There are two.

1. The backup's window closed before it had received the entries that precede the deletion.
2. The others had written a checkpoint and dropped entries that the backup lacked. It needed their checkpoint, and had no disk space for it.

**Fix,** for the first. Such a backup unloads its state, which makes room for the entries. It loads the checkpoint that follows the deletion.

**Test.** `MemoryPressureTest.deletionFreesAnOvercommittedGroupWhoseQuorumNeedsABackupWithALongerLog`.

**Cost.** Until that checkpoint, only the primary has the state.

## The second cause

My first argument was that the backup cannot delete its own checkpoint, since the quorum counts on what it has acknowledged. That is wrong for a checkpoint beyond the backup's whole log.
A quorum without the backup has committed that op-number, in a view that is no earlier than the backup's last normal one. Every view change hears from one of those members, whose log is greater than the backup's with or without its entries.
So the backup may drop its checkpoint and log and keep voting, as long as it keeps its metadata. A recovering member may not, since it may have forgotten an acknowledgement.

**Fix.** A member that the quorum needs, and that has no room for an offered checkpoint or for its missing entries, asks its source for a checkpoint at the commit number. If that fits only in place of its own, it discards its state first (`StateTransfer`).

| Option | Verdict |
|---|---|
| Keep the backup's entries on the others | Without a limit, one full disk stops the group. Any limit only postpones the bug. |
| Discard for the checkpoint that the source already has | Built first, and passed the old test. On a simulated disk with a real capacity it failed for one of two seeds: the log after that checkpoint had about 18 MB, and the backup 2 MB free. |
| Discard also while the others are a quorum | Not built. The member would download the state once per checkpoint, and a forced recovery could find it empty at any time. |
| Count the discarded log as free space | Not built. The WAL keeps its spare segments, so the member could discard its state in vain. |

**Tests.** `deletionFreesAnOvercommittedGroupWhoseQuorumNeedsALaggingBackup`, and `FullDiskQuorumTest.backupWithoutRoomFor...`, also with a failed primary and a restart during the download.
`RandomScheduleTest` runs its seeds also with small disks. It missed the removal of the condition on the op-number, which `SmallDiskTest` catches.
`laggingBackupCatchesUpWhileAWipedMemberRecovers` has its original checkpoint threshold again. On three processes with 100 MB of keys and 60 MB free on one backup, a deletion had failed for 40 s after the kill of another member, and now succeeded within 2 s.

**Cost.** Writes wait for one checkpoint and its download. If the source is lost for good meanwhile, a forced recovery finds no old state on the backup.

**Limit.** The backup's disk must hold the current checkpoint in place of its own. A disk that cannot store the state at all cannot be part of a quorum.

## Found after the fix

An independent tester (a model) found two more cases on node processes, with a backup that had about 100 MiB free.

- **The download took the disk's last 8 MiB,** so deletions failed in other namespaces too. The backup now discards its copy only if the new one leaves that reserve.
  `FullDiskQuorumTest.downloadInPlaceOfACheckpointLeavesTheReserveOfTheOtherGroups` shows it.
  In the tester's script the other namespace serves again. The grown one still waits, since its checkpoint does not fit beside the reserve.
- **Open, without a test.** If the primary still has the missing log, the backup first fetches it until its window closes. The WAL then holds the space in which the checkpoint would have fitted, in 2 of 3 runs.
  The backup should compare the size of that log with its free space before it fetches any.
