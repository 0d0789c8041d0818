# A close inside a shard callback abandoned the session

**Found by.** An independent tester (a model).

**Symptom.** `client.close()` in `onReleased` blocked for 5 s, and the shards then had no owner until the TTL had elapsed.

**Cause.** The close of the session waited for the callback, which waited for the close, until a timeout shut the client down.

**Fix.** A blocking close or leave inside one of its own callbacks returns at once, and continues in the background.

**Test.** `BlockingCallbackTest.closeInsideACallbackReturnsAndEndsTheSessionAfterIt`.

**Cost.** None.

**The same in `onLost`,** found by another tester by reading: a callback on a shard's `Leadership` did not count as one of the membership, so a close inside it waited for the release
timeout, or for ever without forced release. All callbacks of a grant count now. Test: `BlockingCallbackTest.closeInsideTheOnLostOfAShardReturns`.
