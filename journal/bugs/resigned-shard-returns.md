# `resign()` did not move a shard of a balanced set

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** The same worker was granted the shard again at once. If it resigned each time, that gave 312 to 1,793 grants in 10 s.

**Cause.** The planner moved a declined shard only if the spread became no less even, which equal counts rule out.

**Fix.** The shard goes to its standby, or else to the best other worker. Balancing may not take it for a minute, and so moves another shard back. Repeated declines delay the next grant (`DeclinedShards`).

A second tester (a model) then found that a shard which an operator had moved without a pin still returned to that worker. From feature level 5, a decline ends such a move.
It also found a shard that alternated between two workers which declined it, beside a third. The planner now prefers a worker that has not declined it.

**Rejected.** Treating a decline as a failed acquisition needs no new state. But it discards all standbys of a healthy worker, and its probation can select the same shard a second later.

**Cost.** A second move restores the balance. A new primary forgets the minute and the delay.

**Tests.** `UnservedShardsTest.declinedShardMovesInABalancedSet`, `declineEndsAnOperatorsMoveButNoPin`, `declinedShardReachesTheOnlyWorkerThatKeepsIt` and `shardThatIsDeclinedAtEachGrantBacksOff`.
