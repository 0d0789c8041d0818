# A forced recovery used an obsolete member that had seen the others stop

**Found by** an independent tester (a model), on real processes. Two members of three were killed, and the third saw them refuse connections. It was then cut off. The two restarted, moved the namespace to new nodes,
acknowledged a write, and were lost with the catalog. `force-recover --yes` succeeded without `--allow-stale-survivor`, and returned the obsolete value. Without the first kill it was refused.

**Cause.** One refused connection counted as evidence that a node was stopped, until its next connection.

**First fix.** A stopped node counted as silent once connection attempts had got neither a refusal nor a reply for 3 s. That missed a survivor that was paused, and a shorter partition.

**Fix.** No observation of a survivor is a proof: a member can also restart at another address while its old one refuses connections. So after the loss of the catalog, each recovery of a group that has not served since
needs `--allow-stale-survivor`. The record of contacts is deleted.

**Tests.** `CatalogRecoveryTest.obsoleteGroupIsNotReplacedWhileUnknownNodesHaveItsSuccessor`, and `obsoleteGroupIsNotReplacedAfterItsMembersHaveRestartedDuringAPause`, which was an expected failure.

**Cost.** The commonest disaster, two lost nodes of three, needs that option too. The refusal lists the known nodes, for the operator to compare.
