# A refused etcd transaction rewrites its lock key

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** The Go recipe's transaction, with further puts up to the request limit, failed with `INVALID_ARGUMENT`, but the version of its key rose.

**Cause.** The rewrite did not fit into the request, so the node committed it separately, before the transaction was validated.

**Fix.** The transaction [runs first](etcd-extended-acquisition.md). The rewrite commits together with the reads that the client receives.

**Test.** `EtcdFaultTest.refusedAcquisitionAtTheRequestLimitHasNoEffect`, which fails without the fix.

**Cost.** A repeated acquisition whose comparisons and reads alone leave no room for the rewrite is refused as too large, without effect.
