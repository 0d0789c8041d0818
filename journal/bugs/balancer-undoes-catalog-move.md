# The balancer undoes `namespace move _catalog`

**Found by** an independent tester, on node processes.

**Symptom.** On five nodes, the command exited with 0 and no warning. Within 40 s the catalog had other members, although the manual says that the balancer leaves it there.

**Cause.** `NamespaceCommands.Move` recorded chosen nodes only for a valid namespace name.

**Fix.** The node that runs [the move](../decisions/move-as-one-request.md) stores the chosen nodes, also in the catalog. `namespace configure _catalog --any-nodes` clears them.

**Tests.** `NamespaceMoveTest.balancerLeavesTheCatalogOnItsChosenNodesUntilTheyAreCleared`, `MoveCommandTest.moveIsOneRequestThatSetsTheChosenNodes`.
