# etcd clients of an isolated node lose their locks

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two to seven of 12 locks with a TTL of 10 s expired while one backup was cut off, although each client had
three endpoints.

**Cause.** The node held a renewal for 7 s, after a third of the TTL had passed.

**Fix.** If a renewal takes longer than 250 ms, `IsolationDetector` asks the node's failure detector. If no majority of
the members is reachable, the stream ends with `UNAVAILABLE`, and the client reopens it elsewhere.

**Failed attempts and alternatives.** A timeout of 2 s was considered. It would also end every stream of a slow but
working group.

**Tests.** `EtcdFaultTest.isolatedNodeEndsAKeepAliveStreamBeforeItsTimeout`.

**Cost.** During an outage of a whole group, keepalive streams are reopened more often.
