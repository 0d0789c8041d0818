# A delayed Unlock gives an etcd lock a second holder

**Found by** an independent tester (a model), on real processes.

**Symptom.** An Unlock waited in the socket of a paused node until its deadline. The client unlocked elsewhere and
locked again with the same lease. The node resumed and deleted the new key, so a waiter got the lock too. etcd 3.4 does
the same.

**Cause.** The key `NAME/LEASE` is the same for each acquisition, and the request has nothing else.

**Fix.** `ReleaseCall` reads the key, makes an HTTP/2 PING round trip to the client, and deletes the key only if the
call is not cancelled and the key is unchanged. A cancellation precedes the PING's acknowledgement, so the acquisition
that was read existed while the client still waited. Resign and the deletion of a key that ends with a lease id, as in the Go
client's mutex, take the same path. So does a flat transaction with such a deletion, which a second tester showed to be missing.
A LeaseRevoke spared only a later lease with the same id. That first fix missed acquisitions that
[leave the key unchanged](etcd-stuck-release.md).

A third tester noticed that chosen lease ids, which can be short or negative, were not recognized. The deletion of a key such as `jobs/12`
now applies at once only if the key does not have that lease, and otherwise takes the same path
(`EtcdFaultTest.pendingDeletionKeepsALaterAcquisitionWithAChosenLease`). A [later fix](etcd-late-revocation.md) covers LeaseRevoke, and a deletion in a nested transaction or among
more than 64 operations.

**Why a call that is abandoned without a deadline or a cancellation is open.** Compare two runs, in both of which a client holds the
lock, calls Lock again through node B, and has an Unlock on its connection to node A. In the first it sent the Unlock before that Lock, and the
network or a pause of A delayed it. In the second it sent the Unlock afterwards. Every node receives the same bytes at the same times, and
the client acknowledges the PING, because its gRPC call is open in both. The second run is ordinary use, in which the key must be deleted.
So it is deleted in the first too. Only the request could differ, and its one field is the key.

**Failed attempt.** A prototype gave each acquisition the key `NAME/LEASE-REVISION`. It made
`releaseThatIsAbandonedWithoutCancellationKeepsTheNextAcquisition` pass, and jetcd's checks passed, but `EtcdProtocolTest` failed. It is not adopted:

- The released manual documents the key as `NAME/LEASE`. A program that builds it would unlock nothing, and would keep the lock.
  Adding the suffix only from a lease's second acquisition would break the same programs later.
- A node of an earlier release, and the Go client's recipe, would queue a repeated call behind the first key of its own lease.
- A repeated Lock must keep its key to keep its position and its token, and the Go client's mutex chooses its key itself. Both would stay unprotected.

**Tests.** `EtcdFaultTest.releaseThatArrivesAfterItsCancellationKeepsTheNextAcquisition`.
`releaseThatIsAbandonedWithoutCancellationKeepsTheNextAcquisition` and `abandonedReleaseKeepsTheAcquisitionOfARepeatedLock` are expected to fail.

**Cost.** One read and one round trip to the client for each of these calls.

## Later

[Release tickets](../decisions/release-tickets.md) replaced this guard in 0.4.0. The cases above are fixed, or are [assumptions about the client](../decisions/etcd-client-assumptions.md).
