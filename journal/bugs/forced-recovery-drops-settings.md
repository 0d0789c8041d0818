# Forced recoveries and exports dropped settings

**Found by** an independent tester (a model). A set was resized from 8 to 16 shards, with a pin and a drain. After `force-recover` the workers created it anew with 8, so half of the shards had no owner
and nothing reported it. `set-aside export` also lacked the quota.

**Cause.** Only a backup read the settings. The two other copies had their own code, which exported keys.

**Fix.** All read `GroupService.exportSettings`, and import the result of `SettingsImports`. A forced recovery takes the settings from the same private copy as the keys, so `--drop-uncommitted` now also drops an
uncommitted quota, which it had kept.

The same mistake elsewhere:

| Case | Now |
|---|---|
| A backup below feature level 4 omitted all shard sets. | It derives counts, pins and drains from their status. Release 0.3.0 reveals an earlier count only while a member is limited to it; without it, a worker with that count is refused at its join. |
| A restore dropped the chosen nodes also in their own cluster. | It keeps them there. |
| During an upgrade, a node of 0.4.0 would run the recovery, or be its survivor. | The client skips such endpoints, and the catalog's primary moves to an upgraded member. An old survivor that may have shard settings is refused, as is an export from an old node. |
| Without a survivor, labels and limits silently became those of the creation (a second tester). | They are lost with the keys, and the command says so before it asks. Only the group has them, since they change without the catalog. |

**Tests.** `NamespaceCopyTest` compares all four copies, and fails for a field of `NamespaceSettings` that it does not set or one of `NamespaceInfo` that differs.
`ReleaseUpgradeTest` restores a backup of real nodes of 0.3.0 and 0.4.0. `RecoveryUpgradeTest`; `RecoveryPreviewTest.uncommittedSettingNeedsADecisionAndCanBeDropped`.

**Cost.** One entry per pinned or drained worker. During an upgrade, a recovery can need the restart of one or two nodes first. This release's `force-recover` needs an upgraded node.
