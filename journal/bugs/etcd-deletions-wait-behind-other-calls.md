# Deletions and locks of the etcd API wait behind calls that a full disk delays

**Found by** an independent tester (a model), on real processes.

**Symptom.** With 24 MiB of free disk space and other clients' large puts waiting, `etcdctl lock` and a transaction of 17 deletions timed out. With 12 MiB, other clients' LeaseGrant calls and deletions of an absent key made DeleteRange, Unlock and LeaseRevoke fail.

**Cause.** The [write classes](etcd-delayed-put-blocks-locks.md) differed from the priorities of the primary. The rewrite within a recipe and any long transaction counted as large, and a revocation shared the pipeline of grants. Whether a deletion frees anything depends on the state, so no class could be right for it.

**Fix.** Revocations use the pipeline of deletions, large deletions have their own, and the rewrite is no longer large. A write in these pipelines has `waits_only_as_release`. While the primary admits only releases, it refuses any other at once and without a log entry, and the node repeats that one in the pipeline of leases. Admitting it instead would let deletions of absent keys [use up the reserve](deletion-allowance-is-exhausted.md).

**Tests.** `KeyspaceTest.writesWithDifferentAllowancesShareNoPipeline` and `deletionThatIsNoReleaseWaitsInAnotherPipeline`; `AllocationTest.writeThatWaitsOnlyAsAReleaseFailsOnlyIfItFreesNothingInTheCriticalWindow`.

**Cost.** One more client id per event loop and namespace, and 3 bytes in the log entry of each deletion. The writes in flight behind a refused one are sent again.

**Open.** A native client's resignations and deletions still wait behind its own delayed put. Its writes are promised to take effect in call order: a deletion that overtook a put of its key would leave the key, and a resignation that overtook a fenced put would fail it.
