# A client's probe held its backlog on a slow group

**How it showed.** `SlowSyncTest.groupWithoutAQuorumOfFastDisksKeepsServing` timed out with syncs of 4.5 s and a killed primary, in 2 of 8 seeds. It was never released.

**Cause.** To spare [restarting nodes](../experiments/restart-time.md), the Java client sends only one call to a member that has refused twice in a row. That lasted until a call succeeded.
The probe is the oldest call, so on a group whose writes take seconds it reached its deadline first, and so did each next one.

**Fix.** Probing ends 1 s after the last refusal's delay. With 16 seeds, that test then fails in the same cases with and without probing. `RoutingTest.backlogDoesNotWaitForAProbeThatIsNoLongerRefused` covers it.

**Left open.** That test's first case, with syncs of 2.4 s, fails in 2 or 3 of 16 seeds, also without probing and inherited runs. Its two default seeds pass.
