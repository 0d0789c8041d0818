# An invalid line or key hid later revocations from clients

**Found by** an independent tester (a model), in 0.4.0, in all four clients.

**Symptom.** A running client's revocation list got a comment without `#`, and then a node's serial number. The client reconnected to that node and sent its token. Only Java logged an error.

**Cause.** Parsing stopped at the line. Java also reloaded the list and the certificates as one unit, so an invalid key blocked a revocation, and the reverse.

**Fix.** All lines are applied before the error is reported, and it is logged once. From an invalid line, each number of eight or more digits counts: a wrong guess revokes nothing, while a missed number trusts a stolen key.
Java reloads the list separately.

**Cost.** None.

**Tests.** The conformance case `credential-files`, and each client's test of its credentials for the log.
