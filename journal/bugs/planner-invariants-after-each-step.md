# Four faults that the planner's final state did not show

**Found by.** `PlannerPropertyTest.invariantsHoldAfterEachStep`.

The property test used to judge a set by its final state. `PlannerInvariants` now checks it after each event and every 250 ms, with maximums, preparations, standbys, limits, reservations, versions, pins, loads and faults drawn together.
Before the fixes of [maximums](maximum-blocks-ownerless-shards.md) and [standbys](queued-move-bypasses-standby.md), 116 of 300 seeds failed: 55 with an ownerless shard beside capacity, 40 above the move limit, 12 with a bypassed standby, and 9 with a restarted worker's shards.
On 0.4.0, 46 of 100 fail. These faults remained after those fixes.

| Symptom | Cause | Fix |
|---|---|---|
| With two standbys, `--max-moves` was exceeded, and a prepared standby was discarded and prepared again. | One call ended a replaced standby and chose it as the next replacement. Its view still showed it as prepared, so it did not count. | The standbys of a shard with a pending decision are reviewed after that decision. |
| Beside workers at their maximum, a returning worker got other shards in place of its own. | Its claims were cut at the total divided by the weights, which is less than it ends with. | It also keeps a claim whose return makes the spread no less even. |
| After a failure, standbys gave up their own shards instead of the failed worker's. | Balancing cannot take a prepared shard before its grant, and ran at once. | It waits until the standbys have taken over. |
| A shard bypassed its prepared standby when a predecessor was reinstated, or a former worker returned. | Balancing, a lower maximum or the return took an ownerless shard that the standby rule had left alone. | Balancing leaves an ownerless shard with a prepared standby, and the other two apply that rule. |

**Cost.** Balancing waits for one more commit after a failure, and for the rounds of a warm leave.

These are all changes of the planner together, in process, with 65,536 shards, 1,000 workers and one standby, in one run each on busy cores. The figures are before and after.

| Phase | CPU, ms | Allocated, MB | Most allocated in one step, MB |
|---|---|---|---|
| Start | 3,897; 4,289 | 931; 970 | 47; 49 |
| 20 workers fail | 294; 409 | 47; 46 | 0.9; 0.8 |
| 100 join, and 40 fail | 1,015; 1,132 | 264; 287 | 2.5; 2.6 |
| The same, with a maximum of 70 | 1,450; 1,543 | 647; 641 | 3.7; 3.4 |
| One replacement a second, in which standbys are now rebuilt | 132; 243 | 40; 61 | 0.3; 0.5 |

With that maximum, 531 grants were unprepared instead of 300: a standby whose own shards are still leaving has no capacity, and a shard no longer waits for it.

**Tests.** That property test, and `ShardMovesTest.returningWorkerGetsItsOwnShardsBesideOneAtItsMaximum` and `standbyKeepsItsOwnShardsAfterAFailover`.

**Limits of the checks.** A shard may wait for a release that its assignee has been asked for. A returning worker may miss one shard, by a tie. The move limit is not checked until the moves of a leaving owner, or of an earlier limit, have ended.
