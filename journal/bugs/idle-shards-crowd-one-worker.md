# Three nearly idle shards crowded all others onto one worker

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** Three of 120 shards kept a load of 1 to 3, and the others reported 0. 117 shards ended on one of four workers.

**Cause.** Each active shard exceeded a share, so it got a worker to itself, although moving a shard without load relieves nobody.

**Fix.** A shard with the least load that the planner distinguishes, 1% of the mean, moves only from a worker above its share of the count to one below it.

**Rejected.** Comparing loads with their earlier level only postpones the moves until that level is forgotten.

**Limit.** The idle shards of a failed worker still go to the workers without an active one.

**Tests.** `LoadChangeTest.shardsWithoutLoadStayBesideThreeNearlyIdleOnes` and `newWorkerOfAnIdleSetGetsItsShare`.
