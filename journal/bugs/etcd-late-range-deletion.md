# A late etcd range deletion removes a lock that was acquired afterwards

**Found by** the developers (models), as a case that an [earlier fix](etcd-late-release-of-any-lock.md) left open.

**Symptom.** A range deletion failed, a client acquired a lock in its range, and the deletion then removed the key.

**Cause.** `AcquisitionLimit` checked only single keys.

**Fix.** From feature level 3 it checks every key of a range, in bounded steps, before the first is deleted. A range with a leased key then takes the read, the PING and the repetitions of any release.
In the first version, [since narrowed](#still-open), after three conflicts the primary delays the puts of leased keys in the range. It answers a native put with `OVERLOADED`, which clients retry in order. A node marks its etcd commands with
`max_acquisition_revision`, so that they get a logged refusal and do not block their shared pipeline.

On real processes, with 14 etcd threads writing into the range and a round-trip time of 30 ms, 16 of 16 deletions succeeded, in 0.31 s at the median. Against a native writer 22 of 22 did. No put failed, and the slowest took 0.4 s.

**Rejected.** Skipping the later acquisitions: the deletion would leave a key that is older than its own revision.

**Cost.** The latencies above; without the guard these deletions took 0.05 s. A range is scanned once more in a namespace with leased or detached keys. An etcd Put with a lease no longer takes the
specialized decoder. One that removes a lease blocks its pipeline during a delay. Below feature level 3 a range has no guard.

**Tests.** `EtcdFaultTest.pendingRangeDeletionKeepsALaterLock`, and in `ReacquisitionTest`: `lateRangeDeletionKeepsALaterAcquisition` and `longRangeDeletionChecksItsLastKey`.
All fail without the fix.

## Still open

The range delays and their test were [removed after a regression](etcd-range-transactions-starve.md). After two conflicts a range has no guard.
