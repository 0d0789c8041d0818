# A recovered catalog replaced an intact namespace from an obsolete group

**Found by** an independent tester (a model). A namespace was moved, or deleted and created again, while a member was down. Later the catalog was lost, that member returned, and the current majority was down.
`force-recover` continued from the obsolete member, and acknowledged writes were lost.

**Cause.** A rebuilt catalog [waited for absent nodes](two-groups-after-catalog-recovery.md) only for unknown names, and trusted any descriptor from gossip.

**Fix.** It refuses the forced recovery of an inherited group, and its deletion as lost, until every node outside that group has replied or is removed. Absent members do not count: the command declares them lost.
An exception for one further node [was wrong](one-absent-node-hides-later-group.md). `status` names the absent nodes beside the remedy.

**Test.** `CatalogRecoveryTest.obsoleteGroupIsNotReplacedWhileAbsentNodesMayHaveItsSuccessor`, which failed before.

**Cost.** After a recovery of the catalog, other dead nodes need `node remove` first.
