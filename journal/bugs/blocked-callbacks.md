# Blocked callbacks stopped all futures, and kept a lost grant

**Found by.** An independent tester (a model).

**Symptom.** Eight blocking `thenAccept` callbacks stopped every future of the JVM. An `onLost` that campaigned with a new session waited for its own lost grant.

**Cause.** Futures completed on a pool of eight threads. The resignation followed `onLost` without a timeout.

**Fix.** The pool of futures grows while all its threads block. A grant that was lost at its deadline is resigned one TTL later at most. A general timeout was rejected,
because it would start the successor while `onLost` stops the work.

**Test.** `BlockingCallbackTest.blockedCallbacksOfFuturesDelayNoOtherFuture`, `GrantDeliveryTest.blockedOnLostKeepsALostGrantForOneTtl`.

**Cost.** One thread per blocked callback.
