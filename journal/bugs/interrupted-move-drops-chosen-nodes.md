# An interrupted `namespace move` drops the chosen nodes

**Found by** an independent tester, on node processes. **Open;** no fix has been tried.

**Symptom.** The command got SIGTERM during the move of 60 MB. The move finished, and the namespace had no chosen nodes, so the balancer could move it anywhere.

**Cause.** `ChosenNodes.moveNamespace` clears the setting, moves the namespace and sets it again, in three calls from the command's process.

**Test**, expected to fail: `MoveCommandTest.terminatedMoveLeavesTheOldOrTheNewChosenNodes`.
