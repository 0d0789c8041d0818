# Only 32 equally loaded workers are compared (open)

**Found by** reading, as a known issue without a test. A developer (a model) reproduced it.

**Symptom.** Two sets of 50 shards on 100 workers use 92 of them. The spread within each set is even.

**Cause.** `WorkerRanking.breakTie` compares at most 32 tied workers by their shards in other sets.

**Failed attempt.** Without that limit, the 4,096 assignments of one log entry took 233-431 ms instead of 12-25 ms with 5,000 workers, and a pause of 100 ms can change the view.
Sorting the rankings by the load in other sets was not built: each move would have to update every set of its worker.

**Test.** `ShardDeployTest.leastLoadedOfOneHundredWorkersGetsTheShardOfAnotherSet` is expected to fail.
