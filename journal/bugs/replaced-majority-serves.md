# A majority that restarted behind a partition served its replaced group

**Found by** an independent tester (a model). Two members were dead during a forced recovery. They restarted without a link to the
others, served a stale read, and acknowledged a write that was then lost.

**Cause.** A resumed replica served without any contact with the rest of the cluster.

**Fix.** A replica refuses clients until its process has merged the gossip state of a member that is already confirmed, or of a
majority of all nodes (`GroupSuspensions`). A forced recovery stores its fence on all reachable nodes first. So the bug is gone if
at least half of the nodes took part in the recovery. Rolling restarts on the minority side of a partition keep working.

**Still open.** The returning nodes may be a majority of the nodes that they know, as two of three are. Their disks and messages
are then exactly those of a restart while the third node is down, after which they must serve. Only a rule that waits for every
member could tell the two apart, and it would end fault tolerance at a restart.

**Tests.** `ForcedRecoveryTest.replacedMajorityRefusesClientsAfterARestartBehindAPartition`.
`replacedMajorityOfAllNodesRefusesClientsAfterARestartBehindAPartition` is expected to fail.

**Cost.** A group whose reachable members have all restarted together serves only once one of them reaches a majority of all
nodes, or the catalog.

**Safety and availability conflict here.** If half or more of all nodes are down, and the catalog too, such a group [waits](restart-waits-for-replaced-nodes.md) although it has its own
majority, so a namespace then depends on nodes that are not its members. The loss of the catalog's majority alone causes no wait,
and neither does a failover or a restart of one member at a time. It was rejected to let half of the nodes suffice: a forced recovery would then need more than half, and 0.2.0 recovers with three of six.

**The catalog also confirms a group,** after 2 s without a majority. A forced recovery records its pending group before any other step, so a
linearizable read that finds the group active, with nothing pending, proves that none has begun. A replaced catalog is itself unconfirmed
and answers nothing, unless one of its members kept running behind the partition, which is outside the fault model
(`ForcedRecoveryTest.catalogConfirmsARestartedGroupWhileHalfOfTheNodesAreDown`, `replacedCatalogConfirmsNoReplacedGroup`).

**Members of 0.2.0 do not wait.** So upgraded members [withhold their acknowledgements](outdated-member-serves-replaced-group.md). An upgraded
member also took the reply of such a member for a confirmation, and counted nodes of 0.2.0 toward its majority although they send no gossip
state. It now accepts no confirmation from them, and deletes a group that their reply reports as deleted (`GroupSuspensionsTest`).

**The first fix exempted the catalog.** An independent tester (a model) then had a replaced catalog create a second group of a name
and acknowledge a deletion. An unconfirmed catalog now answers nothing and runs no workflow
(`CatalogRecoveryTest.replacedCatalogAnswersNothingAfterARestartBehindAPartition`).

**A node that had once reached a majority confirmed every later replica,** as did a former member. A model found this in a review. If
that node was cut off during the recovery, the replaced group could add it as a member, and then served again. Each new replica now
needs its own confirmation (`ForcedRecoveryTest.nodeThatKeptRunningDoesNotConfirmAReplacedGroupByJoiningIt`).

**Later.** The nodes that count are [frozen at the restart](../decisions/restart-confirmation.md), and the open case is a stated assumption.

**Fixed later.** Restarted members [wait for every node](majority-of-nodes-serves-replaced-group.md).
