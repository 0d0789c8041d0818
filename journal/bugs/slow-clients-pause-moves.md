# A few clients on slow links paused all optional moves

**Found by** an independent tester (a model), before the release of 0.5.0.

**Symptom.** On idle nodes, six clients with a round trip of 800 ms and a TTL of 2 s only held sessions. Ten new workers got their share after 62 s instead of 2 s.

**Cause.** [The planner paused](../decisions/cheap-loss.md) on a late renewal during a backlog. But a stream of late renewals is itself evidence of a backlog, so the second condition added nothing.
With a round trip above a third of the TTL, every renewal reports such a delay.

**Fix.** The pause also needs evidence that no link can cause: the primary's event loop is saturated, or a loop of its node or of a backup has been 100 ms late in the last second.
A backup says so in its report, with `has_loop_delay`. A threshold on the fraction of late renewals was rejected without a trial: here 6 of 16 clients were slow.

**Test.** `LateRenewalTest.clientsOnSlowLinksDoNotPauseBalancing` and `BackupReportsTest`. In the tester's script the new workers got their share after 2 s.
The scale-out to 4,000 workers still cost no grant: 57,036 handoffs, settled after 6 s.

**Cost.** Saturated links between nodes with punctual loops no longer pause moves. The limit of 1,024 releases in flight still applies.

The six clients also [postponed expiry](slow-clients-postpone-expiry.md).
