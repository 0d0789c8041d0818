# A client keeps its connections to a revoked node

**Found by** a review of the recorded limits, and shown by a conformance case in all four clients. The embedded clients' part was found while fixing it.

**Symptom.** A node's serial number entered a client's revocation list, or its CA left the CA file, and the client kept sending calls to it for as long as the connection lasted.
The embedded clients of the etcd API and of the status page ignored the access file's serial numbers, also for new connections.

**Cause.** Only the handshake looked at the files. The embedded clients shared the TLS context of peer connections, whose revocation check is a later step that they lack.

**Fix.** Each open connection polls twice a second, and checks its node's chain again after a change. It then fails as a broken connection does, so its calls are retried.
The embedded clients get a context of their own with the access file's serial numbers. See [the options](../decisions/client-revocation-list.md#open-connections).

**Tests.** The conformance case `revoked-connections` and `OutboundAuthenticationTest.embeddedClientLeavesARevokedNode`.

**Cost.** A timer per TLS connection, and in Go a goroutine. Java reads the TLS files up to four times a second per `ClientTls`; the others make two `stat` calls per check.
A CA file that is rewritten in place and read without the node's CA costs a reconnection.
