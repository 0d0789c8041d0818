# Only 32 equally loaded workers are compared

**Found by** reading, as a known issue without a test. A developer (a model) reproduced it.

**Symptom.** Two sets of 50 shards on 100 workers use 92 of them. The spread within each set is even.

**Cause.** `WorkerRanking.breakTie` compares at most 32 tied workers by their shards in other sets.

**Failed attempt.** Without that limit, the 4,096 assignments of one log entry took 233-431 ms instead of 12-25 ms with 5,000 workers, and a pause of 100 ms can change the view.
Sorting the rankings by the load in other sets was not built: each move would have to update every set of its worker.

**Second attempt, reverted** because it [stalled scale-ins](scale-in-stalls-namespace.md). From feature level 3, the assignments of one log entry put the tied workers into a heap once, and list them again only when it is empty. The heap ends with the entry,
so snapshots are unchanged. Two look-ups keep the limit: that of a donor for a worker on probation, and that among workers which a move has ranked ahead of the listed ones.

**Cost of that attempt.** With 5,000 workers in two sets, on a busy machine, 4,096 assignments took 9-20 ms, and 10-49 ms with the limit. A single assignment among 900 ties took 22-75 µs instead of 3-17.
A first version made a rolling deploy of 9,000 workers in `ShardDeployTest` take 9-12 s instead of 1 s, so no list is built if the preferred receiver has no shard in another set.
Workers that share several sets still cost one scan per entry that moved a shard.

**Fix.** The [planner](../decisions/shard-planner.md) of feature level 4 sorts by the load in other sets. A move only removes its worker from the rankings of its sets, and each set inserts it again at its own next query.
In `ShardDeployTest`, `leastLoadedOfOneHundredWorkersGetsTheShardOfAnotherSet` and `leastLoadedOfOneHundredWorkersGetsTheShardAfterSeparateJoins` were expected failures until then.
