# Warm handoffs and standbys

## Problem

With a warm-up of 2 s, [0.3.0](../experiments/ownership-baseline.md) left each shard unserved for 2.3 s in a deploy and 2.2 s after a crash under `shards join`, at the p99.
260 to 343 ms of the deploy's figure passed before the warm-up began. The targets are 20 ms, with at most 1.2 moves per shard, and 250 ms.

## Design

**A preparation is a replicated fact without a right.** A `ShardDecision` lists the workers that prepare the shard. The state machine (`Preparations`) gives each new one the entry's op-number as its id, stores
the member's report, and times it out. No grant depends on it, so no mistake here can give a shard two owners. A standby is the same record, kept.

| Question | Chosen | Rejected |
|---|---|---|
| How a client learns of preparations | Changes on the stream of grants, and a complete list when the stream starts or catches up. A grant and the end of its preparation are in one update. | A complete list in each update is the simplest for clients, but a worker with 32,768 shards would get 128 KB per grant. A list per membership needs the member id, which can arrive after the list. |
| Who applies the leave timeout | The client. The planner withholds the release request of a leaving owner until the successor is prepared; a client of 0.3.0 releases without one. | A logged timer per leaving member. The client needs a timer anyway for a cluster that renews but does not commit, and the server then needs no field. |
| The preparation timeout | One logged timer per member, which each report restarts | One per preparation: 65,536 timers, and a serial worker would fail its own queue. The release timeout as the default: 1 s is a reasonable value for it. |
| A failed preparation | It ends, and the worker backs off. Its other preparations go on. A failed `onAcquired` ends them all. | Cancelling all at each failure: one shard that cannot load would keep a worker empty. |
| Where the move limit applies | After the balancers, in `DecisionWriter`. Drains, returns, operators' moves and load moves share it, and no balancer knows of it. | A budget passed to each balancer, which leaves out every rule. |
| Its default | 1,024 preparations, and no limit on other handoffs | 1,024 for all: 1,024 stuck releases would stop balancing in a set that uses no new feature. |
| Settings | A table by name, beside the sets | A field of the set, which is dropped 15 minutes after its last worker, and does not exist before the first. |
| The wait for versions | Per new worker, 30 s | For the whole set after each join: a crash loop of the new version would postpone balancing for ever. |

**A successor with the same instance id.** Every client releases all shards when it is told that it is replaced. So `Takeovers` withholds that report until the predecessor's last shard has moved, which
needs no code in any client. If the successor leaves first, the predecessor is the worker's member again. The worker keeps the successor's process identity, so the order of processes never goes back.
The cost: a reinstated predecessor whose session expires later is told that it was replaced, although its successor is gone. [Feature level 5 restores the order instead.](../bugs/reinstated-predecessor-exits.md)

**Standbys.** The order of a shard's list is replicated: the first N are its standbys, and any after them are being replaced. So a replacement is complete before the old one ends, also across a view change.
No worker has more than an even share of one owner's standbys. A change of the candidates starts a scan of all shards, at most once a second. That is the one cost that does not follow the shards that move:
0.2 to 0.3 s of CPU for 65,536 shards with 256 to 5,000 workers, in steps of 128 shards. Building 65,536 standbys took 2.3 to 6.2 s of CPU in process, for two replicas and the scripted workers together.

**A close** used to invalidate all grants at once. Shard grants now outlast it while the worker waits, and end by the session's deadline as before. Its elections are resigned explicitly, or they would have no leader for 20 s.

## Where the time goes

`bench ownership --phases deploy --quiet-time 4s` on an idle machine with 32 cores: 100 workers, 10,000 shards, 100 routers, one standby. One run per row. A temporary program divided each handoff at the
owner's last checkpoint and the successor's grant. Times are p50 / p99 in milliseconds.

| Variant | Unserved | Last checkpoint | Resignation until `onAcquired` | First read | Above 20 ms | Deploy, s |
|---|---|---|---|---|---|---|
| 0.3.0, without the warm-up | 171-183 / 265-355 | | | | | 14-16 |
| Preparations; all prepared shards released at once | 100 / 163 | 32 / 110 | 31 / 94 | 28 / 81 | 99.9% | 34 |
| One release per owner and successor at a time | 11 / 42 | 1.9 / 11 | 5.2 / 16 | 3.9 / 15 | 3.1% | 46 |
| The same with load reports and the agent | 13 / 40 | 2.1 / 10 | 5.8 / 17 | 4.6 / 16 | 4.7% | 51 |
| The same under `shards join`, with 20 ms between rounds | 14 / 38 | 1.5 / 10 | 7.9 / 21 | 3.8 / 13 | 6.6% | 82 |
| Final, under `shards join`; 0.4 stolen cores | 16 / 30 | 1.8 / 8.4 | 7.9 / 19 | 5.7 / 12 | 11% | 77 |
| Final, in Java; **4 stolen cores, so it supports no claim** | 19 / 53 | 4.0 / 16 | 7.7 / 23 | 6.7 / 22 | 42% | 66 |

**Most of the time was queueing.** Each of the three stages took 30 ms for 1,000 simultaneous handoffs, and 2 to 5 ms for 10. A shard that waits in the planner is served, and one that waits in a worker or a node is not.
So `ReleasePacer` releases in rounds. A round that takes 100 ms doubles the next one, so slow `onReleased` callbacks need about seven rounds for 100 shards. It costs about 1.2 s per step of this deploy.
**A pause between rounds gained nothing:** the queue is within a round. It was not kept.

The slow handoffs of the fourth row, by comparison with the nodes' safepoint logs and with other workers' writes at the same moment:

| Cause | Of 471 | Change |
|---|---|---|
| The planner's own steps: standbys are rebuilt when the join window closes, 0.95 s into each burst. 1,024 shards per step held the primary's loop for 50 to 80 ms. | About 130 | Steps of 128 shards, and of 16 per 20 ms while prepared shards are being released |
| A collector pause of a node, 10 to 27 ms | 131 | None |
| A JVM's first acquisition: 12 ms until `onAcquired` instead of 6, and 20 under `shards join`. With 100 shards per worker this alone is 1% of the handoffs. | 74 | `HandoffWarmUp` also runs a preparation and the parser. The benchmark's worker runs its own handoff code once before it joins. |

The final rows have both changes; neither was measured alone. Under `shards join` the p99 fell from 38 to 30 ms, the maximum from 89 to 52, and the p99 of plain writes during the deploy from 19 to 12.

**The deploy's target of 20 ms is missed:** 30 ms under `shards join`, and 40 ms in the last valid run in Java. Moves per shard were 1.00 to 1.05. The median is now the limit: it leaves 4 ms for any pause.
Two writes and a read should take about 5 ms. A resignation takes three to four times as long as the checkpoint before it, and the read three times. The likely causes, which were not
separated, are the update of 100 routers after each grant, and client code that a worker interprets because it runs it only 100 times. A first acquisition still takes 10 ms more than the others.

| With one standby, 5 workers of one zone | Unserved p50 / p99, before the changes | Final |
|---|---|---|
| `crash` under `shards join` | 191 / 272 | 144 / 196 |
| `kill` in Java, beside the agent | 189 / 194 | 114 / 129 |

The target of 250 ms is met in those single runs. The final build also loads, at its start, the classes with which `shards join` checks for descendants, and has other changes of the agent and the nodes.
If an owner and its only standby fail together, the shard needs its whole warm-up.

## What failed

- **Balancing took shards from their standbys.** A worker gives up shards that it does not own yet first, because that used to be free. After a crash those were the ones just assigned to standbys, and 20 of 40 went to a cold worker. Prepared shards now have a tier that balancing cannot take.
- **"A standby gets a leaving owner's shard" defeats a deploy:** the standby is usually an old worker that leaves next. A worker that waits for a leave has precedence. Its flag ends only after the last leaver's shards are placed, although the versions are equal by then.
- **The heap.** Four more fields in each shard's view, and empty standby indexes in each set, failed `HeapAccountingTest` by 1.6% and 0.4%. Both are now allocated only where they are used.
- **A worker with a maximum missed standbys** when its capacity became free. The property test found it, by comparing the state before and after a view change.
- **A client test failed in 2% of its runs.** It expected every resignation at one node, but its script never answers the stream of grants that a client reopens after 60 s. With some random seeds the write then went to another member, which is allowed. The test now reads all nodes, and passes 300 seeds.

## Checks that fail without their rule

| Planted defect | Result |
|---|---|
| A complete preparation moves the grant | The simulator fails 25 of 51 seeds, with overlapping owners. |
| A closing session's grants ignore the deadline | 2 of 200 seeds, with overlapping owners |
| The client ignores a complete list; keeps its preparations after its session | 2 of 200 seeds each |
| A report's id is not compared | `WarmHandoffTest` |
| In one build: the release does not wait, a predecessor is told at once, and standbys are not used | `check-promises` fails `shard-preparation`, `shard-preparation-failure` and `shard-standbys`. |

## Later

[A further profile](../experiments/ownership-full-size.md#where-a-handoffs-time-goes) brought the pause between rounds back, together with slices of the routers' updates. The deploy then met its target.
