# No disaster recovery while a node ran 0.3.0

**Found by** reading, and shown on real processes by an independent tester (a model). With one node of 0.3.0 among five, `force-recover`, `restore` and `namespace delete` were all refused, so a lost namespace stayed down.

**Cause.** Such a node ignores a [stated lock wait](../decisions/stated-lock-wait.md), and keeps every new group at a level that cannot store one.

**Fix.** A wait of 0 leaves nothing to ignore, so it needs no upgrade. An operator can let the longest TTL pass while the namespace is down, and then state 0. The activation omits the wait, and a seal by a primary
of 0.3.0 is accepted. A forced recovery still moves the catalog's primary to an upgraded member, and refuses while a node of 0.3.0 has a replica, which it would delete.

| Option for longer waits | Verdict |
|---|---|
| Store them as the delays of level 3 | A catalog primary of 0.3.0 that finishes a deletion ignores the statement, and `set-lock-wait` cannot change them. Not built. |
| Raise only the new group's level | Its nodes could no longer be downgraded, and the catalog's record has the same problem. Not built. |

**Open.** A longer wait, and a copy with settings of shard sets, still need every node upgraded or removed. That needs no healthy namespace.

**Tests.** `LockWaitUpgradeTest.waitOfZeroNeedsNoUpgrade` and `forcedRecoveryWithAWaitOfZeroNeedsOnlyAnUpgradedSurvivor`. `forcedRecoveryWithALongerWaitNeedsNoUpgrade` is expected to fail.

**Cost.** In such a group, leased keys wait 60 s like its elections.

**Second reader** (a model). On real nodes, a forced recovery, a deletion and a restore with a wait of 0 worked beside 0.3.0. The restore [fails for any namespace with a shard set](shard-sets-in-backups-below-level-four.md), also one without settings.
