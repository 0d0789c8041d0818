# The blocking `run_worker` did not start `serve` for most shards

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** Each `serve` computed for 50 ms and waited for 200 ms. After 40 s it had started for 16 of 64 owned shards.

**Cause.** It ran on the pool for short callbacks, which hardly grows while threads compute. A `serve` never returns its thread.

**Fix.** The calls of `serve` have a pool of their own, which is not throttled.

**Cost.** Many calls that compute without a pause delay the renewals, as any such threads do.

**Test.** `test_worker.py::test_each_serve_gets_a_thread_while_the_event_loop_is_late`.
