# Python's `on_released` waited behind all queued preparations

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A worker with 500 shards became the standby of 500 others, whose `on_prepare` computed for 60 ms each, and was cut off. Both forms of the client released the shards 34 to 37 s after another worker had acquired them.

**Cause.** All callbacks shared one FIFO queue, and the thread pool hardly grows while threads compute.

**Fix.** Releases have their own thread pool, and precede all other callbacks on an event loop. Once the deadline has passed or the session has ended, they are not throttled. See [the decision](../decisions/release-start.md).

**Cost.** Unthrottled releases that compute can delay the renewals of the client's other sessions. The pauses slow a burst of asyncio callbacks: 32,768 empty acquisitions took 4.7 s instead of 2.8 (one run each).

**Tests.** `test_releases.py`: `test_release_overtakes_the_callbacks_that_wait_for_the_event_loop`, `test_releases_after_a_loss_get_threads_while_the_event_loop_is_late`.
