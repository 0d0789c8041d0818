# The status page offered only a forced recovery

**Found by** an independent tester (a model), in a browser.

**Symptom.** After two members were killed and removed without `--lost`, the page said "To continue" and printed `force-recover`, although a
restart of either node restores the namespace without loss.

**Cause.** `Outage` used one set of nodes, without the removed ones, for the removal commands, the advice to restart and the condition.

**Fix.** The advice and the condition count every unreachable member. There is no cost.

**Test.** `ClusterPageTest.removedMembersAreRestartedBeforeAForcedRecovery` failed without the fix.
