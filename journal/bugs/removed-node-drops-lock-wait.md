# A removed node of 0.3.0 dropped a stated lock wait

**Symptom.** A dead node of 0.3.0 was removed to finish an upgrade, and no spare node could replace it in the catalog. It was then started again. Beside repeated transfers of the catalog's primary to it,
2 of 12 `restore --lock-wait 1h` commands succeeded with a wait of 60 s, in each of two runs. None did if it returned upgraded. No release had the bug.

Without that return, `namespace delete` timed out with "the catalog has 3", and no message or page said that a further node was needed.

**How it was found.** `recoveryIsNotForwardedToARemovedCatalogPrimaryOfFeatureLevelOne` had been deleted with the support for that level, but its case applies to 0.3.0 too.
A single transfer and restore passed, because a removed primary hands its role over within about a second.

**Cause.** The forwarding node and the client both exempted removed nodes from the check of feature levels. A removed member still votes and can be the primary, which ignores the statement.

**Fix.** A removed node counts until the catalog has replaced it, and the refusal names that remedy. A check of the current primary alone would not protect a client that sends its request to the removed node itself.
A primary whose level is unknown gets no such request either. The cost is that a restore or forced recovery can need `namespace resize _catalog` or a further node first.

The test is `LockWaitUpgradeTest.replacementsAreRefusedUntilTheCatalogHasReplacedARemovedNode`.
