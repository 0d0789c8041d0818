# The remedies for a lost namespace restored it empty

**Found by** an independent tester (a model). All members lost their disks. `force-recover` created an empty successor and advised a deletion and a restore. The follower had taken the successor as the
latest state, so the restore exited with 0 and had 0 of 1,000 keys. One retention later the real state was deleted.

**Cause.** A history did not distinguish a successor from its predecessor, neither in a restore nor in the expiry.

**Fix.** The follower marks a group that starts at least a million revisions above its predecessor, which the successor of a plain deletion never does. If the first full backup of that group has no key
of the predecessor, a restore without `--at-revision` or `--at-time` is refused with both revisions. A test for an empty latest state was rejected: applications write to the successor within seconds.

The last state of every earlier group now stays. That also keeps the history of a deleted namespace whose name is used again, which expired although the manual said otherwise (found by reading).

**Tests.** `BackupFollowerTest.emptySuccessorIsNotRestoredByDefault` and `lastStateOfADeletedNamespaceOutlastsTheReuseOfItsName`.

**Cost.** Each deletion or replacement keeps one full backup and its logs until an operator removes them.
