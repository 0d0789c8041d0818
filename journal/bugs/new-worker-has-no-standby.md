# A new Java worker had no standby connection for up to 20 s

**Symptom.** A tester saw a silent worker's shards miss the TTL plus 500 ms in [3 of 20 faults](../experiments/shard-sets-under-faults.md) of the primary. [One cause](postponement-restarts-ttl.md) was in the renewal records,
and [the other](standby-reports-no-views.md) in the Go, Python and Node clients. Both were fixed, but the guarantee kept an exception for a Java client in its first 20 s. In a deploy, those clients are the likeliest successors.

**Cause.** A client learns of a new view from another member, over its standby connection. The Java client opened that after 5 to 20 s, to spare short-lived clients the handshake. Until then, its stream of grants stayed
at a paused or cut-off primary until a ping or a renewal was late. `SilentWorkerTest` had waited 22 s before each fault, and so did not cover this.

**Fix.** A client with a stream of grants is not short-lived, and opens the connection after 0.5 to 1 s. The number of handshakes is the same. `SilentWorkerTest.successorThatHasJustStartedIsGrantedInTime` covers it.

**What remains.** The delay after a failover is still 5 to 20 s. All clients of the failed node would otherwise start their handshakes with the third member within a second, while the group has no spare member.
[With TLS, such a burst](../decisions/security.md#a-failover-with-tls) has cost live workers their sessions, which is worse than a late grant after a second fault.
