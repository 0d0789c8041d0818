# An interrupted `namespace move` drops the chosen nodes

**Found by** an independent tester, on node processes.

**Symptom.** The command got SIGTERM during the move of 60 MB. The move finished, and the namespace had no chosen nodes, so the balancer could move it anywhere.

**Cause.** `ChosenNodes.moveNamespace` cleared the setting, moved the namespace and set it again, in three calls from the command's process.

**Fix.** [One request](../decisions/move-as-one-request.md) stores the chosen nodes and then starts the move.

**Tests.** `NamespaceMoveTest.interruptedMoveFinishesWithItsChosenNodes`, `MoveCommandTest.moveIsOneRequestThatSetsTheChosenNodes`.
