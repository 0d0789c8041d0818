# etcd keepalives waited for a paused primary

**Found by** an independent tester (a model), on real processes, before any release had it.

**Symptom.** With the primary paused or cut off, a LeaseKeepAlive on a healthy node took up to its timeout of 7 s. At a TTL of 2 s, 11 of 36 holders of `etcdctl lock` lost their locks; with 0.4.0 none did.

**Cause.** The embedded client knows no TTL and assumed 14 s, so it hedged a renewal after 1.75 s. And a hedge avoided each connection that had carried a frame of 2 KiB, without opening another. The status requests of the late keepalive itself were such frames.

**Fix.** A gateway hedges as for the shortest lease, after 250 ms. If bulk transfers occupy all other connections, the hedge gets one of its own, to another node.

**Tests.** `RenewalTest.renewalOfAGatewayIsHedgedInTimeForTheShortestLease` and `hedgeGetsItsOwnConnectionIfTheStandbyTransfersBulk`.

With the tester's script, none of 36 holders lost its lock, and the slowest keepalive took 0.43 s.

**Cost.** A keepalive is sent twice if it takes over 250 ms and twice the recent round trip.
