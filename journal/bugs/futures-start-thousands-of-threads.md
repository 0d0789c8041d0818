# A burst of futures started thousands of threads

**Found by.** An independent tester (a model).

**Symptom.** 40,000 callbacks of 3 ms on three cores started 360 threads, which starved the I/O thread until the leadership was lost. Callbacks that shared a lock started 5,890.

**Cause.** The first fix for [blocked callbacks](blocked-callbacks.md) moved futures to the pool of the listeners, which starts a thread whenever a task is queued.

**Fix.** `FutureExecutor` has eight threads. After 100 ms in which no task has ended, it adds one, and one more for each that is not runnable.

**Test.** `BlockingCallbackTest.burstOfShortCallbacksUsesFewThreads`.

**Cost.** A future waits up to 200 ms for each doubling of the blocked callbacks, or for each one that blocks in I/O.
Callbacks that block for less than 100 ms add no thread. On three cores, a task waited 2.7 s behind 1,000 parked callbacks, 20 s behind 200 that blocked in I/O, and 12.6 s
behind 2,000 that slept for 50 ms. Faster growth was not built: a thread's state does not distinguish I/O from computation, or a short wait from lock contention.

An attempt to identify the callbacks that block in I/O by their CPU time [was reverted](futures-wait-behind-io.md).
