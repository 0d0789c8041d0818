# `isHandoff()` was true after the shard had moved

**Found by.** An independent tester (a model).

**Symptom.** After an `onAcquired` that outlasted the release timeout, `onReleased(RELEASE_REQUESTED)` started 12 s after the successor, and saved its checkpoint.

**Cause.** The reason was fixed at the request, and corrected only for an expired session.

**Fix.** A callback that starts after the grant was given up gets `DEADLINE_PASSED`, also through `onLost`. A lock orders the start of a callback and the timeout.
A new constant was rejected, because it breaks exhaustive switches in applications.

**Test.** `BlockingCallbackTest.releaseAfterTheShardHasMovedIsNoHandoff`. Two cases of `ShardCallbackTest` had expected the wrong reason.

**Cost.** None.
