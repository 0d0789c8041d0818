# The feature level rose while the last old node was paused

**Found by** an independent tester (a model). After a pause of 45 s of the last node of 0.1.0, all groups had level 2, and a
downgraded node could no longer run its replicas.

**Cause.** The cluster's level ignored every node that had been dead for the replacement timeout. Such a node can return, and a
rise cannot be undone. Also, a peer's level was stored only with its first entry, so a node that restarted after a peer's
downgrade began with the higher level.

**Fix.** Only removed nodes are ignored, and each change of a peer's level is stored.

**Tests.** `deadNodeLimitsClusterLevelUntilItsRemoval` and `restartedNodeRemembersADowngrade` in the management layer's
`FeatureLevelTest`. The first replaces a test that required the early rise.

**Cost.** An upgrade does not finish while a dead node of the earlier version is neither upgraded nor removed.
