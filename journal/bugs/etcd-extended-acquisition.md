# A late release deletes an etcd lock that an extended transaction has acquired again

**Found by** an independent tester (a model), while reviewing the [guard for long transactions](etcd-late-revocation.md).

**Symptom.** A release timed out behind a partition. The client acquired the lock again with the same lease, using the Go recipe's transaction with
a second comparison, or with the deletion of a key such as `jobs/12`. The release then deleted the key, and another lease got the lock.

**Cause.** The node rewrote the key only for a transaction with exactly one comparison and without a deletion that needs a guard. The guard for long
transactions extended the second condition to those with more than 64 operations.

**Fix.** `ReacquisitionCall` accepts any number of comparisons, and up to 32 locks. A transaction that needs a guard, or has no room for the rewrites, first runs
without them. If it has only read, its comparisons and reads run again with the rewrites. If the comparisons hold by then, both steps are repeated.

**Tests.** `EtcdFaultTest.extendedAcquisitionOutlastsAPendingRelease` and `acquisitionOfTwoLocksOutlastsAPendingRelease`, which fail without the fix.

**Cost.** More transactions rewrite a key that etcd would only read. Those that run in two steps take a second log entry if their comparisons fail.

A [later fix](etcd-late-release-of-any-lock.md) covers transactions of other forms and keys of other names.
