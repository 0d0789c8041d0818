# `shutdownNow` no longer ended a callback executor

**Found by** an independent tester (a model), in the fix of [the leaked interrupt status](interrupt-reaches-later-callbacks.md). A watch listener blocked on a full queue, with more events behind it. `shutdownNow` interrupted it, but the next event's callback blocked again, and its thread never ended.

**Cause.** Every listener started with a cleared interrupt status.

**Fix.** A stream's listeners keep the status once the executor is shut down. Shard and election callbacks still start without it, because they may have to wait for their work to stop.

**Failed attempt.** The first form let an exception of `isShutdown` escape, which managed executors always throw. Another tester (a model) showed that a watch then skipped events. The test's second case failed with that form.

**Test.** `WatchTest.shutdownOfTheExecutorInterruptsQueuedCallbacks` failed without the fix.

**Limit.** The client can ask only an `ExecutorService` that reports its shutdown. With another `Executor`, close the watches first.
