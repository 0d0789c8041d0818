# Java's `runWorker` held a callback thread for each stopping handler

**Found by** an independent tester, with a bounded `callbackExecutor`, serial callbacks and `directExecutor()`.

**Symptom.** After a cut, `waitUntilLost` returned up to 62 s after the successor had started. In a handoff, a handler's last write never completed, and with the direct executor the session expired.

**Cause.** The runner's `onReleased` woke the handler and then waited for it, on a thread that the other handlers' wake-ups and this one's writes needed.

**Fix.** The loss itself wakes the handler, and the grant waits for the handler's return without a thread. The release timeout counts from the loss. This has no cost.

**Tests.** `RunWorkerTest.stoppingHandlersHoldNoThreadOfTheExecutor` and `handlerThatOutlastsTheReleaseTimeoutLosesItsShard`.
