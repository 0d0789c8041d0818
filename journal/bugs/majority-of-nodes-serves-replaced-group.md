# A majority of all nodes served a replaced group after a restart

**Found by** an independent tester (a model), on real processes. Release 0.4.0 listed it as an assumption.

**Symptom.** Two of three nodes were dead during a forced recovery. They restarted while the others were paused, returned a stale value, and acknowledged a write that the successor lacked.
`node remove --without-majority` had the same effect on a smaller side.

**Cause.** Replies from a majority of the known nodes confirmed a restart, but a forced recovery needs only one of them. That removal also confirmed all replicas.

**Fix.** A restarted replica that no member and no catalog confirms waits for [every node](../decisions/restart-confirmation.md#a-majority-is-not-enough). Only `confirm-restart` and `node remove --lost` replace a reply.
The catalog is asked after 0.5 s instead of 2 s, since it now decides whenever a node is down.

**Tests.** `ReplacedMajorityTest`, and `ForcedRecoveryTest.replacedGroupRefusesClientsAfterARemovalWithoutAMajority`. They replace the test that asserted the fault, and failed before.
[Three cases](../decisions/restart-confirmation.md#what-no-server-can-decide) are expected failures.

**Cost.** A cluster that restarts as a whole while a node stays down needs `confirm-restart`. The tests that start such a majority now run it. Members of earlier releases keep their rule.
