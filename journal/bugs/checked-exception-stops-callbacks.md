# A checked exception ended the callbacks of a listener

**Found by.** An independent tester (a model).

**Symptom.** After `onAcquired` had thrown an `IOException`, as Kotlin code may, no callback ran again. Shards moved without `onReleased`, and two workers ran them.

**Cause.** `SerialExecutor` caught only unchecked exceptions, so it stayed marked as running.

**Fix.** It catches every `Throwable`. So do the timers, and the code that calls `accessToken` and `addressTranslator`.

**Test.** `BlockingCallbackTest.checkedExceptionEndsOnlyItsCallback`.

**Cost.** None.
