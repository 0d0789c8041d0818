# Four faults that the planner's final state did not show

**Found by.** `PlannerPropertyTest.invariantsHoldAfterEachStep`, which is also their test.

The property test used to judge a set by its final state. `PlannerInvariants` now checks it after each event and every 250 ms, with maximums, preparations, standbys, limits, reservations, versions, pins, loads and faults drawn together.
Before the fixes of [maximums](maximum-blocks-ownerless-shards.md) and [standbys](queued-move-bypasses-standby.md), 116 of 300 seeds failed: 55 with an ownerless shard beside capacity, 40 above the move limit, 12 with a bypassed standby, and 9 with a restarted worker's shards.
These faults remained after those fixes.

| Symptom | Cause | Fix |
|---|---|---|
| With two standbys, `--max-moves` was exceeded, and a prepared standby was discarded and prepared again. | One call ended a replaced standby and chose it as the next replacement. Its view still showed it as prepared, so it did not count. | The standbys of a shard with a pending decision are reviewed after that decision. |
| Beside workers at their maximum, a returning worker got other shards in place of its own. | Its claims were cut at the total divided by the weights, which is less than it ends with. | It also keeps a claim whose return makes the spread no less even. |
| After a failure, standbys gave up their own shards instead of the failed worker's. | Balancing cannot take a prepared shard before its grant, and ran at once. | It waits until the standbys have taken over. |
| A shard bypassed its prepared standby when a predecessor was reinstated. | Balancing or a lower maximum took the ownerless shard after the standby rule had run. | Balancing leaves an ownerless shard with a prepared standby, and the maximum applies that rule. |

**Cost.** Balancing waits for one more commit after a failure, and for the rounds of a warm leave.

**Limits of the checks.** A shard may wait for a release that its assignee has been asked for. A returning worker may miss one shard, by a tie. The move limit is not checked until the moves of a leaving owner, or of an earlier limit, have ended.
