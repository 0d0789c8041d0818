# Pipelined etcd Lock calls queued in reverse order

**Found by** CI, before any release had it: `bench calls` waited for the second of ten pipelined campaigns until their leases expired.

**Cause.** The [fix for late withdrawals](etcd-withdrawal-after-read.md) makes every Lock wait for a PING. The calls that shared one were dependents of one `CompletableFuture`, which runs the latest first.

**Fix.** `ClientPings` completes them in the order of their arrival.

**Cost.** None.

**Test.** `EtcdQueueTest.pipelinedLockCallsQueueInTheirOrder`.
