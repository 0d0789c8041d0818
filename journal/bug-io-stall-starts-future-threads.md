# One I/O stall starts over a thousand future threads

**Found by** an independent tester (a model). No release had this cause.

**Symptom.** 4,000 callbacks each query a database and then compute for 30 ms. After one stall of 3 s in the database, the client had 1,350 threads instead of 46, and lost its shard.

**Cause.** The fix for [futures that wait behind I/O](bug-futures-wait-behind-io.md) doubled the pool in each check during the stall. Afterwards all threads computed, and delayed the renewals.

**Fix.** That change is reverted. A bound on the threads was not tried, because the change also had no effect while a single callback computed.

**Cost.** Futures wait behind callbacks that block in I/O, which is a known issue again.

**Test.** None of its own. `FutureExecutorTest.taskRunsWhileManyCallbacksBlockInIo` is an expected failure, so it reports any such growth of the pool.
