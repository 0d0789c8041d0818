# A forced recovery used an obsolete member that had seen the others stop

**Found by** an independent tester (a model), on real processes. Two members of three were killed, and the third saw them refuse connections. It was then cut off. The two restarted, moved the namespace to new nodes,
acknowledged a write, and were lost with the catalog. `force-recover --yes` succeeded without `--allow-stale-survivor`, and returned the obsolete value. Without the first kill it was refused.

**Cause.** One refused connection counted as evidence that a node was stopped, until its next connection.

**Fix.** A stopped node counts as silent once connection attempts have got neither a refusal nor a reply for 3 s. With the handshake's timeout, that is about 8 s after the partition begins.

**Open.** A survivor that is paused makes no attempts, and a shorter partition ends before they fail. Requiring a recent refusal would close both, but was not built: a dead node's pings are shared by the whole
cluster, and a removed node gets none, so ordinary recoveries would be refused.

**Tests.** `CatalogRecoveryTest.obsoleteGroupIsNotReplacedWhileUnknownNodesHaveItsSuccessor`. `obsoleteGroupIsNotReplacedAfterItsMembersHaveRestartedDuringAPause` is expected to fail.

**Cost.** After the loss of the catalog, members whose machines were switched off after their processes had stopped need `--allow-stale-survivor` too.
