# View changes postponed the first balancing of a set's loads

**Symptom.** In one run of `check-promises`, one of eight `shard-loads` cases failed: an oversized shard had no worker to itself after 90 s. The run had five faults or moves of that namespace's nodes in the first 50 s of the case.

**Cause.** A planner makes its first review 5 s after the first report, without waiting for a lasting imbalance. But it logged `has_loads` at the first report already. After a view change in between, each later primary
took the set for one that had been balanced. It waited for a report of every shard, which is 10 s at that case's TTL of 30 s, and then for an imbalance of 20 s. So the first move needed a view of over 31 s.
The nodes' logs of that run were not kept, so the times of its view changes are inferred from its faults. `LoadBalancingTest.viewChangeBeforeTheFirstMovesDoesNotPostponeThemUntilALongView` shows the mechanism.

**Fix.** `has_loads` is logged at the first review. Until then a new primary treats the set as balanced by counts, which it is, and makes that review itself.

**Rejected.** Making every new primary's first review urgent would move shards for any burst that coincides with a failover, because its averages start with one report.

**What remains.** A later shift of loads still needs one view that lasts for the reports and 20 s. The guide says so. Logging each worker's timer would remove that, at one entry per change of an imbalance.
