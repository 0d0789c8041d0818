# One callback's interrupt status reached the following ones

**Found by** an independent tester (a model).

**Symptom.** An application interrupted one serial `onReleased`, which restored the status. The other 19 started interrupted, so their `Thread.join` threw at once, and their shards ran on two workers.

**Cause.** Queued shard callbacks, a listener's queued calls and the events of one watch response run in one executor task. Executors clear the status only between tasks.

**Fix.** `SerialExecutor.runListener`, through which every listener runs, clears the status first. It restores the status afterwards, because an application's executor may rely on it to stop its thread.

**Tests.** `interruptStatusOfOneCallbackReachesNoOther` in `ShardCallbackTest` and `WatchTest` failed without the fix.

**Cost.** `shutdownNow` of a `callbackExecutor` interrupts only the running shard or election callback, not those that follow it in the same task. [Streams differ](shutdown-leaves-watch-listener-blocked.md).
