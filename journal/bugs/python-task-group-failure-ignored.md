# A callback that failed in a `TaskGroup` kept its shard

**Found by** an independent tester (a model), in 0.4.0, on Python 3.11 and 3.12.

**Symptom.** The shard stayed `owned` and unserved, nothing was logged, and `on_released` never ran.

**Cause.** A `TaskGroup` leaves its parent's `cancelling()` at 1. The client took that for a cancellation of its own task, and ended the shard's sequence of callbacks.

**Fix.** Nothing cancels [the client's tasks](python-exit-stops-renewals.md) any more, so each exception of a callback is its failure.

**Cost.** None.

**Test.** `test_releases.py::test_failure_in_a_task_group_is_a_failure_of_the_callback`.
