# A paused node blocked a name with several addresses

**Found by** an independent tester (a model), in 0.4.0, in Go, Python and Node.

**Symptom.** The only endpoint was a name for three nodes, and the first was paused. No worker joined in 75 s.

**Cause.** Each attempt used the first address that accepted TCP, as a paused node does.

**Fix.** Each attempt starts with the next address, and the first one is random. Until each address has had an attempt, a handshake gets 3 s instead of 10, so a call with the default timeout reaches the second.

**Cost.** With a name for both IPv4 and IPv6, a node that needs over 3 s per handshake sees two more attempts.

**Tests.** `hosts_test.go`, `test_hosts.py`, `hosts.test.mjs`.
