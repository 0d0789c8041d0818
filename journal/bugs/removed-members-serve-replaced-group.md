# Removed members served a replaced group without any partition

**Found by** an independent tester (a model). Two of three nodes died. The operator added two nodes, force-recovered the groups, and removed the dead ones. Those returned while the
survivor was stopped, served a stale read, and lost a write.

**Cause.** They were [a majority of the nodes that they knew](replaced-majority-serves.md), and the new nodes never contacted a removed node. So this lasted until the survivor returned.

**Fixed in part.** The members of a replaced group or catalog are pinged like dead nodes, also after their removal. The first ping ends the replaced group.
It [does not make an empty node join](removed-name-joins-old-cluster.md).

**Still open:** the time until that ping. Until then their disks and messages are those of a restart while the third node is down, after which they must serve. A fixed wait would delay every
such restart, and prove nothing, since a ping can be late.

**Tests.** `ForcedRecoveryTest.removedMembersOfAReplacedGroupLearnOfItFromNodesThatTheyDoNotKnow` failed before, and allows 10 s. `removedMembersOfAReplacedGroupRefuseClientsBeforeAnyContact` is expected to fail.

**Cost.** The cluster keeps connecting to those addresses.

**Fixed later.** Restarted members [wait for every node](majority-of-nodes-serves-replaced-group.md), and that test passes.
