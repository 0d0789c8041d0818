# A restored link got no probation

**Found by** an independent tester (a model), on node processes.

**Symptom.** The balancer moved groups onto a link within seconds of its restoration. The manual promises a probation of 2 minutes.

**Cause.** `PeerRecord` dropped complaints about an unreachable or stalled peer at once, on the assumption that repeated outages cause a complaint of their own. That takes four of them within about a minute.

**Fix.** Both kinds get the probation of all others. Their verdict still ends with the first heartbeat.

**Test.** `LinkProbationTest`.

**Cost.** A node that has reported a stall for 3 s gets no primary or replica for 2 minutes, as the manual says.
