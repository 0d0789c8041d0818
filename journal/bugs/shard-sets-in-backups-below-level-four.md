# A backup below feature level 4 misstates its shard sets

**Found by** an independent tester (a model), on real processes, and by reading a changed test. **Open.**

| Symptom | Test in `ReleaseUpgradeTest`, expected to fail |
|---|---|
| With one node of 0.3.0, the backup of a namespace with one worker and no settings could not be restored, also with `--lock-wait 0`. With 0.4.0 on that node it could. | `shardSetWithoutSettingsIsRestoredBelowLevelFour` |
| If all workers follow resizes, which is the clients' default, the backup lacks the count with which they join. The restored set refuses that count. | `backupBelowLevelFourKeepsTheCountFromBeforeAResize` |

**Cause.** The status of a set in 0.3.0 does not say whether it was resized. The backup therefore stores the count of every set, and level 3 cannot import one.

**Rejected.** Omitting a set that has only a count cures both symptoms, but silently undoes a resize, so that the added shards get no owner.

**Remedy.** Upgrade or remove the nodes of 0.3.0 before the restore, and give the workers the current count.
