# A shard stayed granted although the executor had discarded its `onAcquired`

**Found by.** A model, as a lead from reading. It was reproduced with a scripted cluster, not with real processes.

**Symptom.** With a `callbackExecutor` that discards tasks silently, a worker owned a shard that it never started.

**Cause.** Only releases had a timeout.

**Fix.** If `onAcquired` is queued, and no callback of the listener has run for the release timeout and at least 30 s, the client declines the queued grants as failed acquisitions.
It submits a pending serial task again, so that later grants can start. Running `onAcquired` on another executor was rejected, because the application may rely on its executor's thread.

**Test.** `ShardCallbackTest.grantIsResignedIfTheExecutorDiscardsOnAcquired`.

**Cost.** One timer per grant with a `callbackExecutor`. An executor that is busy with other work for that long loses its queued grants. Other callbacks of the listener postpone the detection for as long as they keep running.
