# A late etcd release deletes a lock of any name or form, or one of a busy lease

**Found by** the developers and an independent tester (models), as cases that [two](etcd-late-revocation.md) earlier [fixes](etcd-extended-acquisition.md) left open.

**Symptom.** A release failed, its client acquired the lock again, and the release then deleted the key. That happened if the key was neither `NAME/LEASE` nor
`/locks/NAME`, if the acquiring transaction was nested or inverted, or if a LeaseRevoke had already conflicted with three acquisitions.

**Cause.** The guard recognized keys and transactions by their form. A LeaseRevoke dropped it after three conflicts, because it could otherwise starve.

**Fix.** One rule, from feature level 3. A leased key is acquired by its creation, and by any transaction that contains a put of it with its lease, in any branch.

- An executed put takes a revision, which `max_acquisition_revision` limits. One in a branch that did not run takes none, so the session records a number from a counter,
  which `max_confirmation_number` limits. A node learns the counter from the refusal, before its next PING. No revision or event differs from etcd's.
- Every deletion of a single key has the limit. Its first attempt permits no leased key, so the deletion of other keys needs no read and no PING.
- No attempt is unguarded. After three conflicts the command asks the primary to refuse the conflicting puts for as long as the conflicts have lasted, at most 2 s
  (`AcquisitionDelays`). A node repeats a refused etcd call. The delay is not replicated: losing it costs only another attempt.

**Rejected.** A logged entry that bars a lease from acquiring: a failed call would leave a lease that renews but cannot lock. Holding the puts at the primary: they would
block their pipelines for other clients. Rewriting every compared key: a failed compare-and-set would then cause an event.

**Tests.** In `EtcdFaultTest`: `invertedAcquisitionOutlastsAPendingRelease`, `pendingDeletionKeepsALaterLockOfAnyName`, `pendingRevocationKeepsALaterLockOfAnyName` and
`pendingRevocationKeepsAnAcquisitionAfterThreeConflicts`, which fail without the fix. `ReacquisitionTest` covers the state machine.

Two tests changed. `leaseThatKeepsAcquiringLocksCanBeRevoked` withheld each PING until an acquisition had succeeded, so it required the very deletion that this bug consists of.
It now attempts one before each PING. `commandThatWouldDeleteALaterAcquisitionHasNoEffect` creates its other keys before the acquisition, because they now count too.

**Cost.** The deletion of a leased key of no known form takes a further log entry, a read and a PING. A session takes 8 more bytes. During a delay, a native client's put
with that session or of that key fails without effect. A release that conflicts in every attempt still fails after 7 s if its round trip exceeds 2 s.

Later fixes cover [range deletions](etcd-late-range-deletion.md) and, in part, a [plain Put](etcd-late-release-after-plain-put.md).
