# An etcd Proclaim fails during an acquisition delay

**Found by** an independent tester (a model), on real processes. An [unreleased fix](etcd-acquisition-with-kept-or-changed-lease.md) caused it.

**Symptom.** While the deletion of another key of the leader's lease delayed acquisitions, about 30% of the Proclaim calls failed with `UNAVAILABLE` instead of waiting.

**Cause.** Proclaim had become an acquisition, which the primary may refuse for a short time, but the node did not repeat its command.

**Fix.** Proclaim uses `Keyspace.executeAfterGrantDelay`, like Put, Txn, Lock and Campaign. The remaining callers of `Keyspace.execute` send no put, so they cannot get this refusal.

**Cost.** None beyond the wait.

**Test.** `KeyspaceTest.proclaimIsRepeatedDuringAnAcquisitionDelay`, which fails without the fix.
