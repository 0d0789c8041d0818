# A serving namespace was deleted because of ended loss declarations

**Found by** an independent tester (a model), before a release had the bug. Three of five members died, were declared lost and returned, one after
another. The other two restarted behind a partition and deleted the namespace by an estimated seal. After its creation, one election had two leaders.
A restart could also cancel a valid declaration, so that the deletion asked for it again.

**Cause.** [A fix](deletion-ignores-removed-members.md) counted a member as lost while its process id was that of the declaration, but nodes did
not store a new process id.

**Fix.** That rule and its gossip field are removed. The estimated seal, the implicit forced recovery of the catalog and the status "have lost their
state" count only members that report the loss themselves. The declarations that replicas store do not count either, since a replica can be stale.
With an absent majority, the deletion names `force-recover`, by which the operator states that the members are gone now.

Nodes also store each new process id. Otherwise a restart let a delayed `node remove --lost` apply to a later process of that node.

**Rejected.** Only storing the process id. Members that return behind a partition are indistinguishable from dead ones; in the simulator that deleted
a serving namespace although no other node had restarted.

**Cost.** One more command, or empty nodes with the members' names, before the deletion of a namespace without members. One record write on every
node for each restart of a peer.

**Tests.** In `NamespaceDeletionTest`: `restartRevivesNoLostDeclaration`, `namespaceIsNotDeletedIfItsLostMembersHaveReturnedBehindAPartition` and
`namespaceWithoutMembersIsDeletedAfterAForcedRecovery`. Also `DelayedRequestTest.delayedLostDeclarationIsRefusedAfterTheOtherNodesRestart`.
