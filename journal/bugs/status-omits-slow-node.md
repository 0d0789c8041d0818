# Status showed the replicas of a slow node as unreachable

**Found by** the authors, in an overloaded cluster of 600 nodes ([scale](../experiments/scale.md)).

**Cause.** The survey behind `status` gave each node 1 s, whatever the failure detector knew about it.

**Fix.** After that second, the survey keeps waiting for a node while the failure detector considers it reachable: for half of the
request's timeout, and at most 3 s. A node that needs longer is [shown as unresponsive](status-offers-recovery-for-slow-disks.md). The run with 600 nodes was not repeated.

**Test.** `ControlLimitsTest.statusWaitsForASlowNode`.

**Cost.** `status` takes up to 3 s instead of 1 s while a node sends heartbeats but does not answer.
