# Upgraded nodes helped a catalog of 0.1.0 to skip the wait for locks

**Found by** the authors (models), as the case that [the earlier fix](forced-recovery-under-outdated-catalog.md) left. A developer (a model) reproduced it with real processes:
the command of 0.1.0 asked the catalog's primary of 0.1.0, and a lock of 60 s had a second holder after 9 s, although the survivor or the new primary was upgraded.

**Cause.** Only the client and the forwarding node checked the levels. Both also ignored removed nodes, although one can return as the catalog's primary
while no node can replace it. The simulator confirmed that lead.

**Fix.** `OutdatedCatalogGuard` checks the calls of a catalog's primary below level 3, while that primary or any node that is not removed has level 1.

- A survivor refuses to export its keys, which aborts the recovery.
- A member of the new group refuses the activation until its grant delay has elapsed. This covers restores too.
- The client counts a removed node that is the catalog's primary, or for a restore its member.

**Still open.** Neither the client, the node that it asks, nor the survivor is upgraded.

| The new group's primary | Effect | Why it stays |
|---|---|---|
| Is not upgraded | Locks do not wait | With a backup of an earlier release it needs no message from this release, so no fix is possible. |
| Is upgraded | Locks wait only 60 s | 0.1.0 sends that constant, and a survivor of 0.1.0 reports no TTL. |

**Tests**, which failed without the fix. In `ForcedRecoveryTest`: `upgradedSurvivorRefusesACatalogPrimaryThatWouldNotWaitForLocks` and
`recoveryIsNotForwardedToARemovedCatalogPrimaryOfFeatureLevelOne`. `LockReplacementTest.upgradedPrimaryDelaysItsActivationByACatalogOfAnEarlierRelease`, and two tests of a removed node in
`BackupTest`. `LifecycleTest.groupOfFeatureLevelOneRefusesLocksDuringItsGrantDelay` executes the activation of 0.1.0, and is expected to fail.

**Cost.** Under such a catalog, the restore of an upgraded client can wait twice. A restart or change of the new group's primary can restart the wait.
