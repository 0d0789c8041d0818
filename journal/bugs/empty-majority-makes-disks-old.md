# Intact disks needed a forced recovery after a majority had started on empty directories

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two of three nodes started once on a mistyped path, or without their volumes, while the third ran. With the right directories again, every group waited for `force-recover`.

**Causes.** The empty replicas could not recover, and had acknowledged nothing, but they left two proofs that the intact disks were old:

1. Each chose a new incarnation once all members had answered. The third member stored it, and later told the intact replica.
2. Storing an empty replica made the run's watermark count, for all groups.

**Fix.** A replica without state chooses no incarnation while a majority reports a loss, since no recovery can finish then (`Recovering`). The runtime directory lists the groups of which the run has stored
an entry or a checkpoint, and the watermark of another disk proves only those old. The others are unverified, as after a reboot. This replaces the mark for [a run without replicas](start-without-volumes.md).

| Option | Verdict |
|---|---|
| Refuse the wrong start | Impossible after a reboot or on a missing volume, which look like a wiped disk. |
| Ignore the watermark of any other disk, and rely on incarnations | If all members have run on the wrong directories in turn, the intact disks would silently undo acknowledged writes. |
| One mark for the whole disk, set by its first data | With five nodes, each empty node recovers some other group, and the mark is set (`MissingVolumeTest`). |

**Tests.** `MissingVolumeTest`, and `WrongDataDirectoryTest.runWithoutTheVolumeMakesOnlyTheGroupsOldOfWhichItStoresData` and `directoryWithoutDataDoesNotDisplaceTheCorrectOneAfterAReboot`. They failed before.

**Cost.** 8 bytes on the tmpfs for each group, one write there at its first entry, and a look-up in a set for each WAL record.
