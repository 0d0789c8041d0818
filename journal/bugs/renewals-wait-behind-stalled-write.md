# Renewals waited behind a stalled write between nodes

**Found by.** An independent tester (a model), in 0.4.0.

**Symptom.** The links from a primary to its backups dropped packets above 8,900 bytes. One put of 12 KB cost all workers with a TTL of 2 s their grants. Heartbeats passed on their own connection, so no view changed in time.

**Cause.** Notes, forwarded renewals and their responses shared one TCP connection with Prepares and forwarded writes. They overtook the link's queue, but not the bytes in the socket buffers.

**Fix.** An overdue note or forwarded renewal moves that peer's renewal traffic to [a second connection](../decisions/renewal-connections.md), and is repeated there.

**Test.** `LateRenewalTest.linksThatStallOnALargeWriteCostNoGrant` and `ForwardedRenewalTest`. In the tester's script on node processes, 0 of 12 workers lost a grant, and the put took 2.7 s.

**Cost.** One more connection per loop and peer that exchange renewals. Nodes before feature level 5 have none, so the bug remains towards them.
