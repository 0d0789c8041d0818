# A stalled link disabled the check of a deletion during an upgrade

**Found by** an independent tester (a model). An upgraded node refused a deletion, but forwarded it while its link to the namespace's primary stalled. A lock of 50 s had a second holder after 5 s.

**Cause.** [The check](deletion-trusts-outdated-primary.md) treated a failed read as a namespace without sessions. It also passed if gossip lacked the name, and trusted a primary that could change before the seal.
`OutdatedCatalogGuard` likewise accepted a caller that gossip did not know yet.

**Fix.** The catalog resolves the name, a failed read gives `UNAVAILABLE`, and every member must be upgraded. An unknown caller gets `UNAVAILABLE`.

**Still open.** An earlier catalog seals after the check, so it can miss a lock of a session that opens in between. Only nodes of earlier releases take part in that step.

**Tests**, which failed before. In `LockReplacementTest`: `deletionIsNotForwardedToAnOutdatedCatalogWhileTheSessionCountIsUnknown` and `deletionIsNotForwardedToAnOutdatedCatalogWhileAnOutdatedMemberCouldBecomePrimary`.
In `OutdatedSealsTest`: `forwardingWaitsForTheCatalogIfGossipLacksTheNamespace` and `catalogPrimaryOfUnknownFeatureLevelGetsNoExportAndNoActivation`.

**Cost.** One more read, and more refusals, while the catalog's primary is not upgraded.
