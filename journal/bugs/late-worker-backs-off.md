# Late renewals made a healthy worker back off

**Found by** a review (a model) of 0.4.0.

**Symptom.** A worker whose renewals were acknowledged too late for a TTL got no new shard for up to 64 s, and lost its preparations. In an overload its shards moved to other late workers, again and again.

**Cause.** The client resigned a grant that it could not use with `ACQUIRE_FAILED`. A preparation also timed out while its report waited in a backlog.

**Fix.** The grant waits for a timely renewal, [for at most 15 s](../decisions/cheap-loss.md). For earlier clients, the primary logs the failure as `DEADLINE_PASSED` if the session's renewals have reported a passed deadline
during that grant, and within the last TTL (`LateSessions`). After 15 s it counts as a failure again, which is those clients' bound. A backlog postpones the timeout of preparations by up to a minute.

**Test.** `LateRenewalTest.workerWhoseRenewalsAreLateDoesNotBackOff`, `LateWorkerTest.grantWaitsForATimelyRenewalAndIsNoFailure` and `LateWorkersTest`.

**Remains.** The primary cannot tell if no renewal of the earlier client reaches it. A real failure of such a client can be retried once on the same worker.

**A mistake.** The first version ignored the grant's token. A tester (a model) showed that a real failure just after an outage was then retried 4,000 times in one TTL.
`LateWorkersTest.failureOfAGrantAfterTheLastLateRenewalCounts` covers that.
