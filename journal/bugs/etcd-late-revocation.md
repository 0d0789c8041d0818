# A delayed LeaseRevoke or nested transaction gives an etcd lock a second holder

**Found by** the developers (models), as cases that the fixes of the [late](etcd-late-unlock.md) and the [stuck](etcd-stuck-release.md) release left open.

**Symptom.** A release failed, its client acquired the lock again with the same lease, and the release then deleted the key.

**Cause.** The guard was an enclosing transaction. That cannot contain a revocation, and could exceed the limits of a transaction that is nested or has
more than 64 operations, so these had no guard.

**Fix.** From feature level 3, a command with `max_acquisition_revision` fails without effect if it would delete a lock that was acquired later. For these calls
`ReleaseCall` reads the revision, confirms by a PING that the client still waits, and sets that field. After a conflict it repeats all steps.

**Tests.** `EtcdFaultTest.pendingRevocationKeepsALaterAcquisition` and `pendingNestedOrLongTransactionKeepsALaterAcquisition`, which fail without the fix,
and `ReacquisitionTest.commandThatWouldDeleteALaterAcquisitionHasNoEffect`.

**Cost.** Such a transaction takes a read and a PING, and fails after 7 s of conflicts. A LeaseRevoke looks up each key of its lease twice.

## Still open

Each test below is expected to fail.

**`ResumeElection`** (`pendingResignationKeepsAResumedElection`). This method of the Go client sends nothing. Compare two runs in which a Resign times out while its
deletion is on the way to the primary, and its node is cut off. In one the client resumes; in the other it does not. The primary receives the same messages,
and a third run, in which the client has a longer deadline and still waits, looks the same too. That one must delete the key. A preceding read does not help:
the application need not send one, and it is identical to that of any observer, so observers would prevent every release.

**A proxy** (`cancelledReleaseBehindAProxyKeepsTheNextAcquisition`). A proxy that answers PINGs and withholds the cancellation sends the node exactly the bytes of a client
that unlocks after its second Lock. That Unlock must apply, so no server can fix this.

**A node of 0.2.0** (`ReacquisitionTest.lateRevocationKeepsALaterAcquisitionAtLevelTwo`). It submits a release as a plain deletion, identical to a native client's, and does not
log the Go recipe's repeated acquisition as a write of the key. As a member it ignores the new field, so the others must too, or their states would diverge. The test shows only
this last part, because the suite runs no released build. The case ends with the upgrade.

A LeaseRevoke after three conflicts had no guard until a [later fix](etcd-late-release-of-any-lock.md).

## Later

[Release tickets](../decisions/release-tickets.md) replaced this guard in 0.4.0. The cases above are fixed, or are [assumptions about the client](../decisions/etcd-client-assumptions.md).
