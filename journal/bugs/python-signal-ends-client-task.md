# An exception of a signal handler could end the asyncio client's timer or one of its tasks

**Found by** the developers (models), by reading.

**Symptom.** After an exception in the session's timer, nothing renewed it or watched its deadline, so no release started. After one in a task, the session kept a shard that nothing would resign.

**Cause.** Python runs a `signal.signal` handler between any two instructions of the main thread. The timer scheduled its next run last, and nothing read a task's exception.

**Fix.** The timer schedules a next run first. A task that ends with a foreign exception ends its session, which starts the releases.

**Remains.** The interrupted task's own `on_released` can be skipped, and so can any step if the handler raises inside asyncio, between the removal of a ready handle and its call. No library can prevent that without replacing the application's handlers.
`asyncio.run` replaces the one of SIGINT for this reason.

**Cost.** One more timer per run of the session's timer.

**Tests.** `test_exception_inside_the_deadline_timer_skips_no_release`, `test_exception_inside_a_task_of_the_client_ends_its_session`, and the expected failure `test_exception_inside_the_task_of_a_release_does_not_skip_it`.
