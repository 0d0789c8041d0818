# Futures wait behind callbacks that block in I/O

**Fixed from Java 21;** see the last section. The first fix below and its tests were reverted, because it [cost a client its shards](io-stall-starts-future-threads.md).
`FutureExecutorTest.taskRunsWhileManyCallbacksBlockInIo` was an expected failure again in 0.3.0.

**Found by** a model that measured the cost of [an earlier fix](futures-start-thousands-of-threads.md).

**Symptom.** A future waited 20 s behind 200 callbacks that blocked in I/O.

**Cause.** Such a thread is runnable, like one that computes, so `FutureExecutor` added only one thread per 100 ms, and none while any callback returned.

**Reverted fix.** Runnable workers count as blocked if all workers together have used less than a tenth of a core since the last check. The pool then doubles. While callbacks still return,
it does so only if most workers are blocked in I/O, and up to 256 threads. Looking for a native method on the stack was rejected: compression is native too.

**Its cost.** One thread per blocked callback, and one reading of each worker's CPU time per check. Without the module `java.management` the pool grows as before.
Callbacks that sleep or park briefly still add no thread, because they resemble lock contention.

**Its test** was that expected failure, with 700 callbacks and 20 s.

## A bounded attempt, also dropped

A worker counted as blocked if it was in native code and its own CPU time had not changed since the last check. While no callback returned and most workers were blocked, the pool got two
extra threads for each, up to a limit. These exited after their callback once the I/O had ended. Callbacks that only compute cannot trigger that, but those that compute after their I/O do.

Measured with a client and three nodes on the same four cores. In the last two columns, 400 callbacks wait for a database that stalls for 3 s, and then compute for 300 ms each; the TTL is 2 s.

| Limit of extra threads | A future's wait behind 200 blocked callbacks | Peak threads of the JVM | Runs that lost the shard |
|---|---|---|---|
| 0 (unchanged) | 20 s (measured earlier) | 147, 186 | 0 of 2 |
| 128 | 7.1 s | 197, 210 | 0 of 2 |
| 256 | 1.2 s, while another callback computed | 345, 411 | 2 of 2 |

The limit of 256 passed the case that undid the first attempt (300 threads, no loss, one run), but still exchanges late futures for lost shards. With 128 the wait remains, and so presumably does
the risk on fewer cores. A callback that has started cannot be held back when its I/O ends, so only the application can choose the thread count, with a `callbackExecutor`.

## Virtual threads

The argument that a started callback cannot be held back is true only of platform threads. A virtual thread gives up its carrier while it blocks, and needs one of as many carriers as there are cores to go on.
So the pool need not tell a callback that blocks from one that will compute.

Once a task has been queued for 100 ms, virtual threads drain the queue. Running every callback on one was rejected: on a single core, one callback that never stops computing would stop all futures.
The eight platform threads therefore stay, and still grow by one for each 100 ms without progress. A virtual thread takes its task only once it runs, so occupied or pinned carriers strand nothing.

Java 17 has no virtual threads, and there the argument holds. It keeps the count of waiting workers, which is the only remaining use of thread states: without it, 200 callbacks that wait in `join()` would delay others by 20 s.
The guarantees state that limit.

**Cost.** Under overload, callbacks run with unbounded concurrency, and share the carriers with the application's virtual threads.

**Tests.** `FutureExecutorTest`: 700 callbacks that block in I/O, and 2,000 blocked ones on fewer than 300 platform threads.
