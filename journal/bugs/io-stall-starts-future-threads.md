# One I/O stall starts over a thousand future threads

**Found by** an independent tester (a model). No release had this cause.

**Symptom.** 4,000 callbacks each query a database and then compute for 30 ms. After one stall of 3 s in the database, the client had 1,350 threads instead of 46, and lost its shard.

**Cause.** The fix for [futures that wait behind I/O](futures-wait-behind-io.md) doubled the pool in each check during the stall. Afterwards all threads computed, and delayed the renewals.

**Fix.** That change is reverted. It also had no effect while a single callback computed. [A bounded form](futures-wait-behind-io.md#a-bounded-attempt-also-dropped) lost shards too.

**Cost.** Futures wait behind callbacks that block in I/O, which is a known issue again.

**Test.** None of its own. `FutureExecutorTest.taskRunsWhileManyCallbacksBlockInIo` is an expected failure, so it reports any such growth of the pool.
