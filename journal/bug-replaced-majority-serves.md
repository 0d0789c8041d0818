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
nodes.

**The first fix exempted the catalog.** An independent tester (a model) then had a replaced catalog create a second group of a name
and acknowledge a deletion. An unconfirmed catalog now answers nothing and runs no workflow
(`CatalogRecoveryTest.replacedCatalogAnswersNothingAfterARestartBehindAPartition`).
