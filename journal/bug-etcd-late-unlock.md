# A delayed Unlock gives an etcd lock a second holder

**Found by** an independent tester (a model), on real processes.

**Symptom.** An Unlock waited in the socket of a paused node until its deadline. The client unlocked elsewhere and
locked again with the same lease. The node resumed and deleted the new key, so a waiter got the lock too. etcd 3.4 does
the same.

**Cause.** The key `NAME/LEASE` is the same for each acquisition, and the request has nothing else.

**Fix.** `ReleaseCall` reads the key, makes an HTTP/2 PING round trip to the client, and deletes the key only if the
call is not cancelled and the key is unchanged. A cancellation precedes the PING's acknowledgement, so the acquisition
that was read existed while the client still waited. Resign, LeaseRevoke (by the session's generation) and the deletion
of a key that ends with a lease id, as in the Go client's mutex, take the same path. So does a flat transaction with such a deletion, which a
second tester showed to be missing.

**Failed attempts and alternatives.** A call that the application abandons without a deadline or a cancellation remains a
known issue. With the key `NAME/LEASE` no server can fix it: a paused node reads the same bytes at the same time whether the
Unlock was sent before the second acquisition or after it, and in the second case it must delete the key.

A prototype gave each acquisition the key `NAME/LEASE-REVISION`. It made the expected failure pass, and jetcd's checks passed. It
is not adopted yet, because it changes the documented key, which `EtcdProtocolTest` asserts: a program that builds the key
itself would unlock nothing, and a node of an earlier release would queue a repeated call behind its own first key. It also
cannot cover the Go client's mutex, which chooses its key, or a repeated Lock that keeps its key. A compatible form needs a
feature level, and the suffix only for a lease that has already lost a key.

Also unprotected are a deletion for a chosen lease id of fewer than eight hexadecimal digits, and one in a nested transaction or
among more than 64 operations.

**Tests.** `EtcdFaultTest.releaseThatArrivesAfterItsCancellationKeepsTheNextAcquisition`.
`releaseThatIsAbandonedWithoutCancellationKeepsTheNextAcquisition` is expected to fail.

**Cost.** One read and one round trip to the client for each of these calls.
