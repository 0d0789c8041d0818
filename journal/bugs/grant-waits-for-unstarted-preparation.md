# Python and Node grants waited for preparations that had not started

**Found by** the developers (models), who compared the clients with [Go's fix](go-grants-wait-for-paced-preparations.md).

**Symptom.** An ownerless shard was granted to a worker with a queue of preparations. It was unserved until its own had had its turn, and in Node preparations have the lowest priority.

**Cause.** The grant waited for the end of any preparation of its shard.

**Fix.** It ends one that has not started.

**Cost.** None. `onAcquired` could always come without `onPrepare`.

**Tests.** `test_grant_skips_a_preparation_that_waits_for_a_thread`, and "a grant skips a preparation that waits for its start" in `worker.test.mjs`.
