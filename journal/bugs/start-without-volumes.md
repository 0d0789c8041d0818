# One start without the volumes made every group need a forced recovery

**Found by** an independent tester (a model), on real processes.

**Symptom.** All three nodes started once on their empty mount points, where no cluster formed. With the volumes mounted again, each logged that its directory was old, and every group waited for `force-recover`.

**Cause.** The [refusal of a wrong directory](wrong-data-directory.md) needs the previous one at its path, and a missing volume is not. The empty run replaced the watermark, which then proved the intact disk old.

**Fix.** The runtime directory records a disk id only once its run has stored a replica. A start that finds no id deletes the watermark, since that run has acknowledged nothing. The disk is then
unverified, as after a reboot, and the groups recover by themselves.

| Option | Verdict |
|---|---|
| Ignore the watermark of any other disk | No longer detects a majority that was wiped, recovered and then restored from old copies. |
| Keep the earlier watermark until the first replica | Lets the disk resume without recovery, but needs a second activation step in the crash-safe start. |
| **Delete the watermark of a run without replicas** | Chosen. Deleting a watermark is always safe, because each reboot does. |

**Limit.** An empty node that reaches a running member stores recovering replicas at once. If a majority does so, its intact disks still count as old.

**Test.** `WrongDataDirectoryTest.runWithoutTheVolumeMakesItOldOnlyIfItStoresAReplica`.

**Later.** That limit is [gone](empty-majority-makes-disks-old.md).
