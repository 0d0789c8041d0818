# A late etcd release deletes a key that was detached from its lease

**Found by** an independent tester (a model), on real processes.

**Symptom.** The deletion of a leased key timed out, because its node was isolated after the PING. Through another node, a transaction put the key without a lease. After the partition, the old deletion removed the key.

**Cause.** [Acquisitions were recorded only in the key's session](etcd-acquisition-with-kept-or-changed-lease.md), so `AcquisitionLimit` accepted every key without one.

**Fix.** From feature level 3, a namespace records the revisions at which its last 512 detached keys lost their session, and the highest evicted revision as a bound for all others (`RecentKeyNumbers`).
A detachment after the limit fences a deletion, which then reads, sends a PING and repeats, so a client that still waits gets etcd's result. In one run of the tester's script, 0 of 6 keys were deleted.

**Rejected.** Guarding keys that never had a lease: every deletion would need a read and a PING.

**Cost.** Up to 40 KiB per namespace. Deleting a detached key takes a further log entry, a read and a PING. After an eviction, so does deleting any rewritten key that is older than the evicted detachment.

**Tests.** In `ReacquisitionTest`: `lateReleaseKeepsAKeyThatWasDetachedFromItsSession` and `detachmentAndConfirmationOutlastThoseOfOtherKeys`, which fail without the fix, and `keyThatNeverHadASessionFencesNoDeletion`.
