# A loss waited for a thread of the executor

**Found by** an independent tester, by reading, after the same bug had shown in Python.

**Symptom.** While other callbacks held all threads of a `callbackExecutor`, neither `onReleased` nor `onLost` ran at the deadline. An executor that failed to start a thread also ended the loop over the session's grants,
so the remaining ones were not told at all. A serial release waited for all queued acquisitions of the next session.

**Cause.** Losses used the executor and the queue order of all other callbacks, and only `RejectedExecutionException` had a fallback.

**Fix.** [`LossExecutor`](../decisions/release-at-deadline.md) runs them after 20 ms, and releases overtake queued callbacks. Such a release can run beside a task of a single-threaded executor.

**Tests.** `BlockingCallbackTest.lossesDoNotWaitForAThreadOfTheExecutor` and `executorThatCannotStartAThreadSkipsNoLoss`, `LossExecutorTest`, `ShardRejoinTest.serialReleasePrecedesTheQueuedAcquisitionsOfTheNextSession`.
