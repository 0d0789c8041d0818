# `namespace move` exited with 3, and its move completed

**Found by** an independent tester, on node processes. The command of 0.4.0 exits with 4.

**Symptom.** The members stopped while the move waited. The command reported that nothing was applied. After their restart the move completed.

**Cause.** The command's catch block stored the chosen nodes after an unknown outcome. That call failed as unavailable, and its exception replaced the first.

**Fix.** The move is [one request](../decisions/move-as-one-request.md), whose failure is the command's.

**Test.** `MoveCommandTest.failedMoveSendsNoFurtherRequest`.
