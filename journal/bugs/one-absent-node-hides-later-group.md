# A recovered catalog replaced an intact namespace while it awaited one node

**Found by** an independent tester (a model). While a member was down, a node joined, and the namespace moved to it and to an older node. The catalog was lost, both were down, and the obsolete member returned.
`force-recover` continued from it, and an acknowledged write was lost.

**Cause.** The [check for absent nodes](forced-recovery-revives-obsolete-group.md) tolerated one, as no majority of any group. It is one together with a node that the survivors do not know.

**Fix.** The exception is removed.

**Still open.** If the survivors know none of the absent nodes, their state is the same as if the move had never happened, so no check can tell.

**Tests.** `CatalogRecoveryTest.obsoleteGroupIsNotReplacedWhileOneOtherNodeIsAbsent` failed before. Its `obsoleteGroupIsNotReplacedWhileUnknownNodesHaveItsSuccessor` was expected to fail, until [the recovery refused that case](forced-recovery-guesses.md).

**Cost.** After a recovery of the catalog, every dead node outside the group needs `node remove` first. Two setups in `ForcedRecoveryTest` have that step now.
