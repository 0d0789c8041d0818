# A member that is short of disk space counts a recovering member as part of the quorum

**Found by** a model, as an untried lead on the [fix for view changes on full disks](full-disks-block-view-change.md).

**Symptom.** In the simulator, one backup was beyond `disk_bytes` and lacked committed entries. Another member was wiped, and returned before that backup had caught up.
Writes timed out while the wiped member downloaded its state over a slow link.

**Cause.** `GroupCapacity.hasQuorumOfOtherMembers` counted every reachable member with room, so the backup kept refusing the entries.

**No data was at risk.** The result only decides whether `EntryFilter` drops entries before the replica receives them, as the network might. The protocol counts its quorums itself.
The outage also ended with the recovery, because a lagging member answers recovery requests: simulated groups of three, and of five with a member down, all served again.

**Fix.** A member that has sent a recovery poll within 1.5 s does not count.

**Test.** `FullDiskQuorumTest.laggingBackupCatchesUpWhileAWipedMemberRecovers` failed without the fix. The case was not repeated on real processes.

**Cost.** Such a backup exceeds its disk limit during another member's recovery, as it already did while that member was down.
