# A superseded `namespace move` undid the later one

**Found by** an independent tester, on node processes.

**Symptom.** A move waited for a stopped member, and the operator replaced it with another, which exited with 0. The first command then failed, and the namespace returned to its
original nodes. If the namespace had been deleted and created meanwhile, the new one got those nodes.

**Cause.** The command's catch block wrote the former chosen nodes back, with no binding to the group or to its settings.

**Fix.** The move is [one request](../decisions/move-as-one-request.md), and nothing is written back.

**Cost.** A move that a node failure or a lack of room cancels keeps its chosen nodes, so the replicas follow once those nodes accept them.

**Tests.** `NamespaceMoveTest.supersededMoveAndItsRetryDoNotUndoTheLaterMove`, `MoveCommandTest.failedMoveSendsNoFurtherRequest`.
