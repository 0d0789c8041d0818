# Removing the leases of other keys makes an etcd deletion fail

**Found by** an independent tester (a model). An [unreleased fix](etcd-late-release-after-lease-removal.md) caused it.

**Symptom.** While clients detached thousands of keys per second, deletions of a frequently written key that never had a lease failed after 7 s.

**Cause.** After an eviction from `RecentKeyNumbers`, any overwritten key may have been detached. With over 512 detachments during each attempt, each was fenced, and no delay applied.

**Fix.** After three conflicts a call sets `ignores_evicted_detachments`, so that only a recorded detachment of its key fences it.

**Rejected.** Delaying all detachments or plain puts: that blocks other clients.

**Cost.** Such a deletion still takes up to four PINGs.

**Tests.** `EtcdFaultTest.detachmentsOfOtherKeysDoNotStarveADeletion`, which fails without the fix, and `ReacquisitionTest.contendedReleaseKeepsADetachedKey`.

## Still open

After three conflicts, a late release deletes a key that was detached since, if 512 other detachments followed (`contendedReleaseKeepsAKeyWhoseDetachmentWasEvicted`, expected to fail).

## Later

[Release tickets](../decisions/release-tickets.md) replaced this guard in 0.4.0. The cases above are fixed, or are [assumptions about the client](../decisions/etcd-client-assumptions.md).
