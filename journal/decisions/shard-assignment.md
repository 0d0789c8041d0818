# Shard assignment for deploys

**Problem.** The [first algorithm](shard-balancing.md) knew only sessions, and chose a shard's receiver at its release.
A rolling deploy of 4,000 shards took 6,400 to 9,000 grants and left 0 to 12% on their former worker. A cold start of
9,000 workers took 33,805 grants.

**Options, reasoned and not built.** Rendezvous hashing of instance ids needs no memory, but is uneven at about one
shard per worker, and evaluates every shard at each join. Separate rules for takeover, reservation, pins and resizing on
top of the first algorithm would each have to handle the handoffs in progress of all the others.

**Choice.** Each shard stores its assignee, a worker that outlives its sessions. Every feature only changes assignees
(`ShardAssignment`), and one rule acts on them (`ShardHandoffs`): ask a wrong owner to release, and grant a free shard.
That rule never ends a grant, so no feature can give a shard two owners.

- *Return.* A shard keeps a list of up to 8 workers that had to give it up. One former worker is not enough: in a mass
  expiry a shard passes through several dead workers, where the first matters, and after a scale-down the last matters.
- *Takeover.* A flag for the first join is not enough. If both processes lose their sessions and the predecessor returns
  first, it would lock the successor out. The op-number of a process's first join orders them instead.
- *Time.* Timers are replicated state, and elapse by a log entry. Each replica counts from its own execution, so only
  the restoration of a snapshot restarts one.
- *A shard that fails everywhere* makes every worker back off. Such workers therefore still receive shards that have not
  failed, and the shard has a backoff of its own.
- *Preference.* A pseudorandom tie-break is not enough when workers start one by one: the first 13 own all 13 shards of
  every set, and minimal movement leaves them there. So a new idle worker takes one shard from a worker that is busier in
  the namespace or less preferred. The cost is that a spare's join can cause a handoff.

**Grants** for 4,000 shards and 9,000 workers, in the state machine with simulated time (`ShardDeployTest`):

| Event | Grants | On their former instance |
|---|---|---|
| Cold start within 0.3 s, 10 s, 90 s | 4,000; 7,826; 7,999 | |
| Deploy: start, then stop | 4,000 | all |
| Deploy: stop, then start | 8,000 | all |
| The same with a rejoin timeout | 4,000 | all |

A cold start that pauses for over 3 s or lasts over 2 minutes is balanced in between, and then needs `max_shards` to stay
below 8,000. Of 30 workers in five sets of 13, each gets 2 or 3 shards in one namespace. In five namespaces, over 20 such
fleets, 35 of 600 workers got none and 17 got five; before, 17 of 30 got none and 13 got five.

**Cost.** With four shards per worker, a leave and a return took 82, 117 and 134 µs of CPU time at 90, 900 and 9,000
workers, for two replicas and the test's clients, on a busy machine. The one entry that ends a batch of 9,000 joins and moves
4,000 shards took about 50 ms for the same; it is not split. Capturing that set for a snapshot took 5 to 8 ms.

**Defects that the property test found.** A restored replica computed its workers' availability before it had counted
their stuck shards, and diverged: 21 of 40 seeds. A successor with a larger capacity did not get its pinned shards back:
5 of 4,000 seeds (`-Dviewstamp.seedCount=4000`).

This is the algorithm of feature levels 2 and 3, now `legacy.ComputedAssignment`. [shard-planner.md](shard-planner.md) describes its successor.
