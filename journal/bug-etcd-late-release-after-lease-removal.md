# A late etcd release deletes a key that was detached from its lease

**Found by** an independent tester (a model), on real processes.

**Symptom.** The deletion of a leased key timed out, because its node was isolated after the PING. Through another node, a transaction put the key without a lease. After the partition, the old deletion removed the key.

**Cause.** [Acquisitions are recorded in the key's session](bug-etcd-acquisition-with-kept-or-changed-lease.md). `Transaction.recordRewrite` ignores a put with session 0, and `AcquisitionLimit.checkKey` accepts every key without a session.

**Still open.** No fix was attempted. The manual counted every change of a lease as an acquisition, and now states this exception.

**Test.** `ReacquisitionTest.lateReleaseKeepsAKeyThatWasDetachedFromItsSession`, expected to fail.
