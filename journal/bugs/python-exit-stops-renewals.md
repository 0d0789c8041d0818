# The exit of `asyncio.run` stopped the renewals before the close

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `sys.exit` as the handler of SIGTERM, a TTL of 4 s. With an `on_released` of 8 s, the successor acquired the shards 4.4 s before it returned. With a cut during the close, `on_released` ran 12 s after the successor's `on_acquired`.

**Cause.** `asyncio.run` cancels every task that `asyncio.all_tasks` lists, and only then does `async with` close the client. The renewals, the deadline timer, the connections and the callbacks were such tasks.

**Fix.** They are `InternalTask`s, which that function does not list. A `SystemExit` in a callback is raised again outside them. [The decision](../decisions/release-start.md) has the alternatives.

**Cost.** Tools that list tasks do not show the client's. The loop's task factory does not apply to them, which also ends a `RecursionError` under the eager factory.

**Limit.** An exception that a `signal.signal` handler raises inside the client's own code can still end one task, as in any asyncio library. `loop.add_signal_handler` has no such effect.

**Tests.** `test_releases.py`: `test_exit_of_asyncio_run_hands_the_shards_over`, `test_deadline_is_reported_after_all_tasks_were_cancelled`.
