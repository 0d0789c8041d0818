# A deletion during an upgrade did not wait for etcd locks

**Found by** an independent tester (a model). Only the namespace's primary ran 0.1.0. The deletion returned after 1 s, and a lock of 50 s got a second holder. With 0.2.0, a lock of 600 s did.

**Cause.** The catalog took the wait from the seal's response, which the primary computes by the rule of its own release.

**Fix** (`OutdatedSeals`), for a namespace below level 3 that has sessions:

- The catalog takes the wait from an upgraded member that has executed the seal, and waits until there is one.
- It refuses the deletion beforehand if no upgraded member is reachable.
- A node refuses to forward the deletion unless the catalog's primary or [every member](deletion-guard-skipped-on-timeout.md) is upgraded.
- The catalog refuses to recover or delete a lost namespace whose best survivor is not upgraded, also if that has only uncommitted entries.

**Still open.** If the node that is asked and both primaries are of earlier releases, no node of this release takes part in the decision. Such a primary also
computes the delay of a backup, as such a survivor does for such a catalog: 0.1.0 reports none, so 60 s apply, and 0.2.0 counts TTLs up to 5 minutes.

**Tests.** `LockReplacementTest.deletionOfANamespaceWithSessionsIsRefusedWhileNoMemberIsUpgraded` and `deletionUnderAnOutdatedPrimaryWaitsUntilAnUpgradedMemberHasExecutedTheSeal` failed before, as did
`lostNamespaceWithSessionsIsReplacedOnlyOnceItsSurvivorIsUpgraded`. `OutdatedSealsTest` supplies the result of 0.1.0.

**Cost.** During an upgrade, such a deletion or recovery needs an upgraded member, even if its sessions hold no lock.
