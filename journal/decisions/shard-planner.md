# A planner whose decisions are logged

## Problem

Up to feature level 3, every replica [computed the assignment](shard-assignment.md) while it executed an entry. That had three costs.

- Each fix of the algorithm needed a feature level and a permanent replay branch. Four known bugs waited for one, such as [the limit of 32 ties](../bugs/only-32-workers-are-compared.md).
- The algorithm could use nothing that is not logged. Loads and renewals are too frequent to log.
- Each move had to be a pure consequence of one entry, which leaves no place for a step that takes seconds, such as a preparation.

## Options

| Option | Result |
|---|---|
| Keep the algorithm in the state machine, and log its soft inputs | 65,536 loads per report interval in the log, and the replay branches remain. Not built. |
| Compute a whole target assignment after each change, and log the difference | The simplest planner, but each change costs time for all 65,536 shards. Not built. |
| An incremental planner that reads the replicated objects, with one plan in flight | Needs no copy of the state. But the grants after a failure wait for an earlier plan's commit, and the planner's indexes would live in replicated objects. Not built. |
| **An incremental planner with its own model, fed with immutable views** | Chosen. It costs about 100 bytes per shard on the primary. |

## Design

**The state machine** (`DecidedAssignment`, `ShardHandoffs`) stores facts: members, workers with their limits and phases, operators' pins and moves, and each shard's last decision. It never chooses a worker.

A `ShardDecision` replaces the placement of one shard. It is ignored unless the shard has the token that it names, and the worker has the membership that it names. `release` asks the owner to release.
`grant` names the next owner, for one grant: at once if the shard is free, and otherwise in the entry that frees it. So a handoff takes as many commits after the release as before: one.
No decision ends a grant, so no planner can give a shard two owners. A token is still the revision of the entry that grants.

A grant also checks the limits that the worker or an operator has declared: its maximum, its accepted indexes, a drain and a stuck release. Those can change between a decision and the release that it waits for.

**The planner** (`SetPlanner`) reads neither the state nor a clock. It gets views of the set, of changed workers and of changed shards, and the time. It returns decisions.

- `Placement` is the replicated state plus the planner's own decisions. A shard's view replaces its placement, unless a decision with the shard's present token is in flight. The state machine reports a shard after
  each decision, also an ignored one, so the model cannot stay wrong.
- `PlacementRules` are conditions on the present state, not reactions to events: a shard leaves an unfit worker, goes to its pin, or returns to a former worker. A new primary therefore runs the same code as an old one, with every shard marked as changed.
- `CountBalancer` places free shards and evens out the counts, with the Sainte-Laguë method as before.
- `WorkerOrder` sorts by load, then by the load in other sets. A change only removes the worker from the sorted sets of all its shard sets, and each inserts it again at its own next query.

**The scheduler** (`PlanScheduler`) plans at the end of the event loop iteration that applied a change, so the plan leaves with that iteration's output, and does not wait for earlier plans. It appends through `LogWriter`, outside the write windows.
At most 4,096 decisions are in flight, and a round reads at most 16,384 shards, which also bounds the steps in which a new primary builds its model.

**What is replicated for the planner's sake:** the former workers of a shard, because a worker must get its shards back after a view change too. **What is not:** the join window, the list of new workers, and the one trial shard of a probation.
A new primary defers balancing as after one join. If the view changes within a join window, an idle new worker does not take a shard from one that is busier in other sets.

**Moves without a pin** are stored as a target and a source. The planner counts the shard for its source, so balancing has nothing to compensate, and still works for other causes.
Suspending all balancing after a move was simpler, but a move during a join window would have left the new worker empty.

**The conversion** at level 4 keeps the `Shard` and `Worker` objects. An unsettled shard gets its assignee's member as its successor, so handoffs in progress continue. The old algorithm is `legacy.ComputedAssignment`.
The planner began as a port of it, and the two share no code on purpose: one must never change, and the other will.

## Crash loops

**Members that are dead but not expired.** A process without an instance id that restarts within its TTL is a second worker, and each one got a share. In a reproduction, three healthy workers fell from 90 to 52-60 of 120 shards.
The state cannot tell this from several live workers with one name, but the primary can: live ones renew. So `DuplicateWorkers` defers balancing towards a name until its earlier workers have renewed since its latest join. This is the planner's first input that is not logged.
It delays the share of a live worker with a shared name by up to a third of the TTL. Free shards still go to such workers. Giving them only to the latest would put a whole cold start on one worker.

**Reservations.** `shards join` leaves in order when its command crashes, so each failed start got a new rejoin timeout, and the set vanished with its last worker. A leave now says whether the application has failed.
Treating every short membership as a failure needs no protocol change, but breaks the promise of a reservation for two quick deploys. A process that is killed in a loop reports nothing, and was not covered at first.

**Kills.** There are two loops. If the restart takes longer than the TTL, the session expires, and an expiry now counts as a failure. The set learns of it a TTL late, so it has its own timer, a TTL longer than that for reported failures.
One longer timer for both failed the test that a late failure gets a whole reservation. If the restart is faster, each process takes over from a dead one, the worker is never absent, and no reservation is involved:
the shards were unserved for a TTL, served for one lifetime, and so on for ever. A second expiry of a replaced member within 60 s now starts a backoff of 16 s, which a further takeover does not clear, and ends the successor's preparations.
Each probation still tries one or two shards.

**Returning workers.** A worker that had half of the shards got them all back after eight others had joined, and balancing then took most away again. It now gets back its share.
The first version checked the share shard by shard, and failed the test in which all workers lose their sessions: a worker used up its share on shards that it had only borrowed during the failure. The shards are now chosen at once, its own first.

## Cost

- The grants after a failure, and the release requests after a leave, a takeover or an operator's command, take one more commit. So does a new grant after a resignation that nobody requested.
- The primary holds the model. The first version took about 180 bytes per shard and failed `HeapAccountingTest` for a namespace from release 0.2.0, by 10%. Sorted 16-bit arrays replaced the trees of indexes, and moves left the per-shard objects.

## How to extend it

These were written before the features. [warm-handoffs.md](warm-handoffs.md) has what was built for preparations, standbys, zones, versions and the limit.
None of these needs another entry type, condition or scheduling rule. Only the first row changes execution.

| Feature | Replicated | Planner |
|---|---|---|
| Prepare, release, grant | `ShardDecision` gets `repeated prepared_member_ids`, which replaces the shard's preparations. A new one gets the entry's op-number as its id, and a missing one is discarded. A member's `prepared` or failure names that id, and changes the `ShardView`. | `PlannedShard.createDecision` is the only place that turns an intended assignee into steps. For an owned shard whose assignee prepares, it lists that member and leaves `release` and `grant` off until the view shows the preparation as complete. On a failure or timeout, a rule in `PlacementRules` assigns the shard back to its owner. |
| A leaving worker waits for its successors | The leave timeout, as a setting of the member | The state machine no longer asks a leaving member to release by itself. The planner withholds `release` until the timeout, through `getNextPlanMillis`. `ShardView` needs the owner's worker id for that. |
| Standbys | The same list: a preparation that is kept. The count is a setting in `SetView`. | A pass after balancing fills the list. `CountBalancer.placeShards` tries a shard's standbys first. To save the second commit, a decision could name a standby for `grant` without `release`, which execution already accepts. |
| Loads | Nothing | A method beside `updateWorker`, called for each renewal. `PlannedWorker.getLoad` becomes the sum of smoothed loads, and a balancer with thresholds runs in place of `CountBalancer.tryImprove`. A new primary has no reports, and must then not balance a set that had them: that needs one replicated flag per set. |
| Zones and versions | Two strings of the join, in `WorkerView` | Zones filter the receivers of standbys. Versions extend `JoinWindow`. |
| A limit on moves in flight | A setting in `SetView` | Count the views with a release request or a preparation, in `updateShard`. |

## The cost of a view change

At first a new primary built its planner in one step. In process, on a busy machine, a view change took 254-276 ms of CPU for 65,536 shards and 20,000 workers, against 20-33 ms at
feature level 3, and 13-18 ms with 100 workers. That can cause a further view change. `SetFollower.restoreSet` and `WorkerOrder.updateRanks` each handle all workers at once, and need bounded steps.

A round now passes 2,048 workers or 8,192 shards, and a call ranks 4,096 workers. The times are of the planner's steps alone, on a machine with a load of about 70 on 32 cores, where 100 workers took 34-46 ms.

| Version | Steps | Longest step, ms | Total, ms |
|---|---|---|---|
| Bounded steps, and ranks with copied keys | 16 | 39-50; 25-34 in a second run | 308-376; 197-219 |
| A hash index of members, no group for a name with one worker, half the round | 25 | 11-30 | 160-322 |

The noise is as large as the second change. A profile showed cache misses and no single hot spot, except for the tree of members, with 23%. Each shard visits its worker's objects three times, in the order of shards and so at random.
The loop is no longer blocked, but **no grant is decided until the model is complete**. Two ways remain untried: passing shards in the order of their workers, and keeping a model on the backups, at three times its memory.

**Memory** is not at the target of 200 bytes per shard. With 100 workers and without compact object headers, a replica has about 280 and the planner 113. About 115 of the replica's are the shard's name as a string, with its entries in the map of all elections and in the session's tree.
Removing those changes the order in which a session's elections are visited, which replay depends on. Loads add 18 bytes on the primary, only in sets that report them.

A later class histogram, with the compact object headers that nodes have, 50,000 shards and 100 workers, gave these bytes per shard and replica:

| Change | Election | Shard | Name | Session's tree | Map of names | Lists and sets, about | Total |
|---|---|---|---|---|---|---|---|
| None | 64 | 48 | 48 | 32 | 34 | 20 | 246 |
| `ElectionIndex` finds a shard through its set, by the index in its name | 64 | 48 | 48 | 32 | 0 | 20 | 212 |
| The release reason is a byte, and settled shards share one record of their phase | 56 | 40 | 48 | 32 | 0 | 20 | 196 |

The middle row is computed from the other two. A replica now meets the target for names of up to 12 characters. **The primary misses it,** with about 105 more for the planner's `ShardView` and `PlannedShard`.
The view is a copy on purpose: the planner compares it with the next one, and reads no state. A fenced write on a shard now parses the name and allocates a substring; that cost was not measured.
Shards that one entry has granted to one worker have equal views, and now share one. In the same set, 1,301 views remained of 50,001, so the primary takes about 245 bytes instead of 300.
That is the best case: each shard that moves alone, or has a standby, has a view of its own again. `PlannedShard` takes 40 of the remaining 49.
The floor is about 40 bytes, in parallel arrays of token, owner, assignee and successor. It needs a shard to stop being an `Election`, and a session's shards to be visited in the order of their names without having names.
