# The guard of an etcd release makes a valid transaction too large

**Found by** an independent tester (a model). 0.2.0 does not have it.

**Symptom.** A transaction just below 1.5 MiB that deleted keys ending with `/NUMBER` failed with `request is too large`.

**Cause.** `ReleaseCall` added a comparison for each such key, which repeats the key. The rewrite that `ReacquisitionCall` adds had the same effect.

**Fix.** If the comparisons may not fit, the guard is [`max_acquisition_revision`](etcd-late-revocation.md). Its at most 12 bytes come out of the 128 that a client
reserves for ids and numbers. If the rewrite may not fit, it is a separate command before the transaction.

**Rejected.** A higher limit for nodes: released members would refuse the request. One comparison over a range of keys: unrelated writes would conflict with it.

**Tests.** `EtcdProtocolTest.transactionBelowTheRequestLimitMayDeleteNumberedKeys`, and `EtcdFaultTest.pendingTransactionAtTheRequestLimitKeepsALaterAcquisition` and
`acquisitionAtTheRequestLimitOutlastsAPendingRelease`. All fail without the fix.

**Cost.** Below feature level 3, such a transaction has only the PING, and a delay after that can still release a later acquisition. Such an acquisition takes two log entries.
