# A delayed Unlock gives an etcd lock a second holder

**Found by** an independent tester (a model), on real processes.

**Symptom.** An Unlock waited in the socket of a paused node until its deadline. The client unlocked elsewhere and
locked again with the same lease. The node resumed and deleted the new key, so a waiter got the lock too. etcd 3.4 does
the same.

**Cause.** The key `NAME/LEASE` is the same for each acquisition, and the request has nothing else.

**Fix.** `ReleaseCall` reads the key, makes an HTTP/2 PING round trip to the client, and deletes the key only if the
call is not cancelled and the key is unchanged. A cancellation precedes the PING's acknowledgement, so the acquisition
that was read existed while the client still waited. Resign, LeaseRevoke (by the session's generation) and the deletion
of a key that ends with a lease id, as in the Go client's mutex, take the same path.

**Failed attempts and alternatives.** A unique key per acquisition was considered. It breaks the documented key format,
and covers neither the Go client's mutex nor a repeated Lock that keeps its key. A call that the application abandons
without a deadline or a cancellation looks the same to the server as an Unlock of the later acquisition, so that case
remains, and the manual names it. So does a DeleteRange for a chosen lease id of fewer than eight hexadecimal digits.

**Tests.** `EtcdFaultTest.releaseThatArrivesAfterItsCancellationKeepsTheNextAcquisition`.
`releaseThatIsAbandonedWithoutCancellationKeepsTheNextAcquisition` is expected to fail.

**Cost.** One read and one round trip to the client for each of these calls.
