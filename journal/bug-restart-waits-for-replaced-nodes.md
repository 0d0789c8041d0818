# Complete groups never served after a restart, once half of the nodes had been replaced

**Found by** an independent tester (a model). Three of six nodes died one after another, and repair replaced each. After a restart of the other
three, every group refused clients, and `node remove` was refused too. 0.2.0 served. A second tester found the same wait in a rolling upgrade
from 0.2.0, whose members confirm nothing.

**Cause.** The [confirmation after a restart](bug-replaced-majority-serves.md) and `node remove` both needed a majority of all nodes, and dead
nodes count until they are removed.

**Fix.** After 2 s without a majority, replies from all members of the configuration on disk confirm a group, because a forced recovery stores
its fence on the survivor. The catalog's recovery needs no survivor, so the catalog still needs a majority, but its wait makes no node unready.
`node remove` accepts a quorum of the catalog instead of a majority, for an unreachable node that no group includes.

**Failed attempt.** With the current members instead of those on disk, a replaced group served once it had replaced its survivor
(`ForcedRecoveryTest.nodeThatKeptRunningDoesNotConfirmAReplacedGroupByJoiningIt`).

**Second failed attempt.** The catalog was confirmed by all its members and a majority of the nodes that host any replica. That set need not
intersect the majority of a forced recovery, and an independent tester (a model) had a replaced catalog confirm a replaced namespace, which lost a write
(`ForcedRecoveryTest.replacedCatalogConfirmsNoGroupAlthoughItsMembersHostMostReplicas`).

**Tests.** `ForcedRecoveryTest.completeGroupsServeAfterARestartAlthoughTheOtherNodesAreDead` and `removalOfReplacedNodesEndsTheWaitOfAnIncompleteGroup`.

**Cost.** After such a restart, creation, deletion, restore and the list of namespaces wait until enough dead nodes are removed.
A replaced group serves again, as in 0.2.0, if all its members restart behind one partition and none has the fence: the operator had removed
them all, the survivor was wiped, or the group replaced its survivor before a second restart. Their disks and messages are those of the case above.
`removedMembersRefuseClientsAfterARestartBehindAPartition` is expected to fail.
