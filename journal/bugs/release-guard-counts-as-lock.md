# The guard of an etcd deletion makes a put count as a lock

**Found by** an independent tester (a model), on real processes. 0.2.0 does not have it.

**Symptom.** A transaction without comparisons put a key with a lease of 12 hours and deleted `report/20270108`. A later deletion of the namespace
then waited 12.6 hours instead of 63 s.

**Cause.** The deleted key could be a lock's, so `ReleaseCall` enclosed the transaction in comparisons of its own. Any conditional put of an ephemeral
key counts as the acquisition of a lock. That path also failed during a grant delay instead of waiting.

**Fix.** These comparisons have `is_guard` and do not count. The transaction waits for a grant delay as others do.

**Tests.** `EtcdFaultTest.guardOfADeletionMakesNoPutCountAsALock`.

**Cost.** None.
