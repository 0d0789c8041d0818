# An interrupted blocking `run_worker` raised before its handoff

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** After Ctrl-C, a program that did not close its client exited while all calls of `serve` ran. No checkpoint was saved, and the next worker waited for the TTL.

**Cause.** An interrupted blocking call only submits its cancellation.

**Fix.** `run_worker` then waits for the end of its task. A second interruption ends that wait.

**Cost.** None.

**Test.** `test_worker.py::test_interruption_is_raised_after_the_handoff`.
