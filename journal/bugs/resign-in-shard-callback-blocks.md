# A resignation inside a shard callback waited for itself

**Found by** an independent tester (a model).

**Symptom.** `getOwnership(other).resign()` inside a serial callback blocked the listener for 10 s and reported an unknown outcome.

**Cause.** The resignation follows the shard's `onReleased`, which was queued behind the caller. With parallel callbacks, the same held for the caller's own shard.

**Fix.** In these two cases the blocking call returns at once, as `leave()` and `close()` do. The shard still moves only after its `onReleased`. The tester's call now takes 4 ms.

**Remains,** by reading. With parallel callbacks and a `callbackExecutor` without a free thread, the resignation of another shard still times out. So can parallel callbacks that resign each other's shards.

**Test.** `BlockingCallbackTest.resignationInsideACallbackReturnsAndFollowsTheRelease` failed without the fix.

**Cost.** Such a call returns without the cluster's confirmation.
