# Futures wait behind callbacks that block in I/O

**Still open.** The fix below and its tests were reverted, because it [cost a client its shards](bug-io-stall-starts-future-threads.md).
`FutureExecutorTest.taskRunsWhileManyCallbacksBlockInIo` is an expected failure again.

**Found by** a model that measured the cost of [an earlier fix](bug-futures-start-thousands-of-threads.md).

**Symptom.** A future waited 20 s behind 200 callbacks that blocked in I/O.

**Cause.** Such a thread is runnable, like one that computes, so `FutureExecutor` added only one thread per 100 ms, and none while any callback returned.

**Reverted fix.** Runnable workers count as blocked if all workers together have used less than a tenth of a core since the last check. The pool then doubles. While callbacks still return,
it does so only if most workers are blocked in I/O, and up to 256 threads. Looking for a native method on the stack was rejected: compression is native too.

**Its cost.** One thread per blocked callback, and one reading of each worker's CPU time per check. Without the module `java.management` the pool grows as before.
Callbacks that sleep or park briefly still add no thread, because they resemble lock contention.

**Its test** was that expected failure, with 700 callbacks and 20 s.
