# Python's `on_lost` did not run a coroutine, or after the close

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** An asyncio leader passed an `async def`, and worked on after its successor's election. A blocking `on_lost` after the client's close raised an error.

**Cause.** The result of the call was dropped. A callback that raised `CancelledError` or `SystemExit` also skipped the session's remaining grants.

**Fix.** An awaitable result runs as a task, and no exception leaves the loop over the callbacks. The blocking form refuses a coroutine function, and runs the callback on the caller's thread after the close.

**Cost.** None.

**Tests.** The two `on_lost` tests of `test_releases.py`.
