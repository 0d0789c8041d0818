# The child of a Python callback did not wait for its own close

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `on_acquired` forked. The child's own client returned from its close at once, and the child exited with its shard still owned.

**Cause.** A close inside a callback does not wait, and the child inherited the context variable that says so.

**Fix.** The variable also names the client. A callback that closes another client now waits too.

**Cost.** Callbacks of two clients that close each other wait until the release timeout.

**Test.** `test_fork.py::test_child_of_a_callback_waits_for_its_own_close`.
