# Complete groups never served after a restart, once half of the nodes had been replaced

**Found by** an independent tester (a model). Three of six nodes died one after another, and repair replaced each. After a restart of the other
three, every group refused clients, and `node remove` was refused too. 0.2.0 served. A second tester found the same wait in a rolling upgrade
from 0.2.0, whose members confirm nothing.

**Cause.** The [confirmation after a restart](replaced-majority-serves.md) and `node remove` both needed a majority of all nodes, and dead
nodes count until they are removed.

**Fixed in part.** [`node remove --without-majority`](replaced-catalog-authorizes-removal.md) accepts a quorum of the catalog instead of a majority, for an unreachable node that no group includes. That ends
the wait, and `status` names it (`ForcedRecoveryTest.removalOfReplacedNodesEndsTheWaitOfAnIncompleteGroup`).

**Still open.** The wait itself. The restarted nodes cannot tell dead nodes from ones that have force-recovered their groups behind a partition,
so only a set that intersects the nodes of every forced recovery may confirm them.

**Failed attempt.** Replies from all members of the configuration on disk confirmed a group, since a forced recovery stores its fence on the
survivor. Both reported cases then passed. An independent tester (a model) lost acknowledged writes in three ways, each with three of seven nodes, and
the rule was removed:

| Case | Test in `ForcedRecoveryTest` |
|---|---|
| The catalog's recovery needs no survivor. The old catalog confirmed itself, and then a replaced namespace. | `replacedCatalogConfirmsNoGroupAlthoughItsMembersHostMostReplicas` |
| The group had replaced the survivor before the forced recovery, on its side of the partition. | `groupThatReplacedItsSurvivorBeforeTheForcedRecoveryRefusesClients` |
| The group replaced the survivor after its return, and one member restarted again. | None of its own |

The rule also let a group serve whose members had all been removed (`removedMembersRefuseClientsAfterARestartBehindAPartition`).

**Second failed attempt.** Exactly half of the nodes confirmed the catalog alone, because its forced recovery needs a majority, and the catalog then confirmed the other groups. The reported
case passed. But the other half can add a node first: with four of seven nodes it recovered the catalog, while the returning three knew only six. The replaced group served in
`replacedCatalogConfirmsNoReplacedGroup` and `replacedCatalogAuthorizesNoRemovalWithoutTheOperatorsDeclaration`, and the rule was removed. How long the absent nodes have been dead
proves nothing either, since they can return and do this while the others are down.

**Test.** `ForcedRecoveryTest.completeGroupsServeAfterARestartAlthoughTheOtherNodesAreDead` and, for the upgrade,
`GroupSuspensionsTest.upgradedMemberOfACompleteGroupServesAlthoughTheOtherNodesAreDead` are expected to fail.

**Later.** Dead nodes are removed by themselves, and `confirm-restart` ends the wait. The rest is a [stated limit](../decisions/restart-confirmation.md).
