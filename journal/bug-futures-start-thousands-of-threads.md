# A burst of futures started thousands of threads

**Found by.** An independent tester (a model).

**Symptom.** 40,000 callbacks of 3 ms on three cores started 360 threads, which starved the I/O thread until the leadership was lost. Callbacks that shared a lock started 5,890.

**Cause.** The first fix for [blocked callbacks](bug-blocked-callbacks.md) moved futures to the pool of the listeners, which starts a thread whenever a task is queued.

**Fix.** `FutureExecutor` has eight threads. After 100 ms in which no task has ended, it adds one, and one more for each that is not runnable.

**Test.** `BlockingCallbackTest.burstOfShortCallbacksUsesFewThreads`.

**Cost.** A future waits up to 200 ms for each doubling of the blocked callbacks, or for each one that blocks in I/O.
