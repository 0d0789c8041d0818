# A forwarded response closes the replication connection

**Found by** an independent tester (a model), on real processes.

**Symptom.** Listing 70 MB of a session's keys through a backup closed its connection from the primary.

**Cause.** Clients accept frames of 511 MiB and peers of 64 MiB.

**Fix.** The primary answers a forwarded read above 63 MiB with `NOT_PRIMARY` and the reason, so the client repeats it
there.

**Failed attempts and alternatives.** `LIMIT_EXCEEDED` would have failed the call for a client that merely prefers a
backup. Sending parts needs flow control between peers, and a new feature level.

**Tests.** `ForwardedResponseTest`.

**Cost.** A client that cannot reach the primary gets `UnavailableException` for such a read.
