# With serial callbacks, the release after a loss waited for another shard's callback

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A serial worker was cut off while one `onPrepare` blocked for 25 s. Its 20 releases, of 0.5 s each, started 17 to 27 s after the successor's first acquisition.

**Cause.** Two promises conflict while a callback blocks: serial callbacks never overlap, and a release starts before the successor does. The client kept the first.

| Option | Result |
|---|---|
| Interrupt the running callback | It ends neither a socket read nor a computation, and can abort another shard's release. |
| Start every loss at once, in parallel | Each ordinary loss would race on the state that serial callbacks protect. |
| Bypass only a callback that has run for some time | A long series of shorter ones is as late. |
| **Stay serial for half of the drift margin** | Chosen. No successor starts within the margin, also after a revocation, so callbacks overlap only if the shard would otherwise have two holders. |

**Fix.** A release that has not started by then moves to a queue of its own, which `LossExecutor` gives a thread. It still follows its own shard's `onAcquired`.
In the same run all releases now start 0.5 s before the successor's first acquisition.

**Cost.** "Serial callbacks never overlap" has one exception. A listener that can block, or whose releases together take over a twentieth of the TTL, must make `onReleased` thread-safe.
The wait counts from when the client notices the loss, so a callback that a pause of the process has interrupted gets that time to return.

**Tests.** `ShardRejoinTest.serialReleaseStartsBesideARunningPreparation`, `ShardCallbackTest.releaseThatWaitsForItsTurnRunsOnceAtALoss`, and in `BlockingCallbackTest`
`serialLossesStartBeforeASuccessorCanAlthoughEachBlocks` and `pauseOfTheProcessStartsNoSecondCallbackWithinHalfOfTheDriftMargin`. The last replaces a test that required the release to wait for good.
