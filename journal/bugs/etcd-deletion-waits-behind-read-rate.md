# An etcd deletion waits behind a saturated read rate

**Found by** an independent tester (a model), who gave it as a lead.

**Symptom.** The first deletion of a key without a lease through an event loop waited until the limited reads of other clients had ended.

**Cause.** It reads the feature level of the namespace. No rate limits that read, but it used the queue of ranges in the embedded client. So did Status and the TimeToLive of an ended lease.

**Fix.** `Keyspace.fetchInfo` uses the queue of unlimited reads.

**Tests.** `EtcdLimitsTest.backlogBehindTheReadRateDelaysNoRenewalOrLock`.

**Cost.** None.
