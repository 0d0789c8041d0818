# A cheap loss, and a planner that does not overload its group

## Problem

In 0.4.0, late renewals created work that made more renewals late. Three nodes of one core each showed it, with sessions of a TTL of 2 s:

| Load | 0.4.0 |
|---|---|
| 9,000 sessions with 196,608 shards; all nodes pause for 3 s | [Grants were lost for 40 s, or without end.](../bugs/regrant-loop.md) |
| 500 workers with 65,536 shards; 3,500 more join | [7,562 grants lost; 77,393 with `--max-moves 500`](../bugs/scale-out-costs-grants.md) |

## Design

| Part | Rule |
|---|---|
| Worker (`RenewalLateness`) | From a passed deadline until a timely acknowledgement it starts no grant, and defers the resignations that would only cause new grants. Timely means that the next acknowledgement, with the same round trip, would arrive before the deadline. |
| `resign_shards` (`ShardResignations`) | Up to 1,024 shards in one entry, each fenced by its token. At most two are in flight per membership. The stream of grants says whether the group has the command. |
| Execution | A settled shard that is resigned for its deadline gets its new token in the same entry. The planner logs nothing, and routers see one change instead of two. |
| The bound | After 15 s of late acknowledgements the worker resigns with `RELEASE_TIMED_OUT`, and later sends `clear_stuck_member`. Nodes of every supported release know both. |
| Planner (`MoveLimit`) | At most 1,024 releases in flight, each for at most a second. No move while the primary has seen a late renewal within a second, and [an event loop is saturated or late](../bugs/slow-clients-pause-moves.md). |
| Planner (`CountBalancer`) | From 128 workers on, up to 16 shards move between the same two workers, within the receiver's share. Free shards are batched in the same way. |
| Planner (`PlanScheduler`) | A round ends after 4 ms, and an entry has at most 1,024 decisions. |

## Measurements

Unless stated, a row is one run on eight cores of a shared machine. "Other changes" are those of the same release to renewals, request scheduling and the client's retries.

| After the pause of 3 s | All shards owned after | Grants lost later than 10 s |
|---|---|---|
| 0.4.0, five runs | 40 s to never | Up to 772,804 |
| This design without the other changes | 11 s | 1,881 |
| The other changes and this design, with single resignations | 12 s | 8,154 |
| Both, four runs | 4, 6, 5 and 4 s | 0; only those of the pause itself were lost |

| The scale-out, with 57,036 handoffs | Handoffs a second | Lost grants |
|---|---|---|
| 0.4.0 with `--max-moves 500` | About 1,000 | 77,393 |
| The limit alone, with `--max-moves 500` | 4,665 for a second, then paused | 0 |
| All changes but the batched moves | 5,900 to 11,500, with 0.85 writes each instead of 0.07 | 0 |
| All changes | 15,000 to 21,000 | 0 |
| All changes, with `--max-moves 500` | 9,500 to 13,700 | 0 |

In process, two replicas grant 65,536 shards of 5,000 workers again in 0.38-0.60 s of CPU with `resign_shards`, and in 0.61-1.08 s with single resignations. So most of the gain is in messages, not in execution.
The gains of the deferral, of the grant in the same entry and of the shorter rounds were not measured by themselves.

5,000 workers with 65,536 shards and 2,000 routers then ran on the same nodes, without TLS. No live worker lost a grant:

| Event | Result | Longest ping |
|---|---|---|
| Cold start | Balanced 7 s after the last join | 381 ms |
| Transfer of the primary | | 201 ms |
| Half of the workers are killed | 99.6% owned after 4 s, of which 2 s are the TTL | 121 ms |
| Half of the workers close at once, and as many join | All owned after 4 s | 308 ms |

`bench ownership` with 20 workers, 2,000 shards and no loads, alternating twice with the version before all these changes:

| Milliseconds | Before | After |
|---|---|---|
| Deploy: unserved, p50 and p99 | 18 and 37-40 | 13-14 and 33-37 |
| Kill: unserved, p99 | 101-137 | 107-137 |
| Router delay, p99: deploy and kill | 4.5-5.9 and 16-23 | 3.8-4.6 and 13-25 |

## Options that were rejected

| Option | Why not |
|---|---|
| Resign only when all of a loss's releases have finished | One hung callback would keep all other shards of its worker unserved. |
| Count an acknowledgement as timely as soon as the deadline is ahead | With round trips of 1.2 to 1.8 s, every renewal would start and end all grants. |
| End the session of a worker that stays late | Its next session gets shards again, which it cannot serve either. |
| Let the planner move the shards of late workers | It needs a state that is not replicated, and that a view change loses. |
| Count every release until it ends | With callbacks of 30 s, 57,000 moves would take half an hour. |

## Wrong guesses

- The profile with `--max-moves 500` was expected to show a slow loop in the planner. It had 14 of 132 samples there. Each handoff cost a release request, a forwarded write, its response and a grant,
  each in a packet of its own, because successive moves had different owners and receivers. That led to the batched moves.
- The first pause followed the backlog that postpones expiry, which lasts up to 10 s after its last evidence. Balancing stopped after 6,734 handoffs, and the script took the silence for a settled set and passed.
- Starting a flight recording on a one-core primary stalls it for long enough to change the view. That run lost every grant.

## Costs and limits

- A worker that stays late keeps its shards unserved for 15 s, instead of about two TTLs.
- If all workers stay late for 15 s, all give up their shards, and the first timely ones get more than their share until the others return.
- With slow release callbacks, optional moves start at 1,024 a second instead of 51,200.
- A checkpoint of a set with 65,536 shards still occupies its loop for 30 ms, and for 127 ms before that code is compiled.
