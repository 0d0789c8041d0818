# Changes after 0.4.0 claimed its feature level

**Found by** an audit of every change since release 0.4.0, before any was released. They had been written as parts of level 4.

| What a node or client of 0.4.0 would have seen | Fix | Test |
|---|---|---|
| Configurations, sequenced imports and deferred registrations in a log of level 4, which it executes differently | They need level 5. | `UpgradeTest.levelRisesWithTheOldestNode`, `ReleaseReplayTest` |
| The same, from the Java client: it adds a condition of level 4 to `configure`, and the gate returned the first level that matched. The audit missed this, and the script of an independent tester (a model) showed it on real nodes. | The gate returns the highest level. | `UpgradeTest.levelRisesWithTheOldestNode` |
| A WAL with inherited runs while a downgrade was still promised, and link rounds that it never answers | Both need level 5. | `ReleaseUpgradeTest` |
| The failure reason `RATE_LIMITED`. Its Java client copies the reason into a timeout's failure, and protobuf throws at an unknown one. | A client below level 5 gets the failure without the reason. | `UpgradeTest.clientOfThePreviousReleaseIsSentNoUnknownFailureReason` |
| Link probes without the flag `saturated`, and heartbeats without the `LoopLoad` that replaced it. Each release would take a busy node of the other for a sick one. | Responses always set the flag, and a peer without a `LoopLoad` is not judged by its responses. | `HealthModelTest.busyNodeOfThePreviousReleaseIsNotSick` |
| A forced recovery of a configured namespace, whose new group stays at level 4 beside it and can then never be activated | The recovery is refused by the node's name, and each activation waits for the level of its configuration. | `UpgradeTest.forcedRecoveryOfAConfiguredNamespaceWaitsForTheUpgradeOfAllNodes` |

Unaffected, by reading and by the replay of 18,000 entries that 0.4.0 wrote: the index of elections, the packed state of shards, the planner's decisions, renewal batches and labels.
Release 0.4.0 ignores the new serving messages, and passes unknown gossip fields on.

**Cost.** During an upgrade from 0.4.0, slow responses between the two releases lead to no verdict. Failures and slow disks still do.
