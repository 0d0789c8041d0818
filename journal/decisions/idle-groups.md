# Groups without work

**Problem.** `ReplicaLoop` gave every group a tick every 20 ms. An idle node needed a core for 3,000 namespaces, and with 10,000 a put took 186 ms.

All figures below come from three nodes and a client that share four cores of a busy machine, with one run each. Latencies are only indicative.

## Sleep

A group is awake from any event until a tick leaves it without immediate work. It then sleeps until its next event or its deadline (`TickScheduler`).
Each part that has a tick also says when it needs the next one: `Replica.isIdle`, `GroupService.getTickDelayMillis`, and `HostedGroup.getTickDelayMillis` for the rest.

| Question | Choice | Alternative, not built |
|---|---|---|
| Timers of the protocol | A replica is idle or needs every tick. Its timers run only while something is unanswered, which is brief. | A deadline for each retry timer doubles the conditions, and saves a few ticks. |
| The structure for deadlines | A `TreeSet`, changed once per tick of a group | A timer wheel. Only groups with sessions, streams or history have a deadline. |
| The protocol's clock | It stands still during sleep, and the first tick afterwards counts 20 ms. | Catching up makes a timer that started at the wake-up expire at once. |
| The clocks of sessions and outages | They must tell a skipped tick from a paused process, so they follow the loop's `TickClock`. | With the old limit of 200 ms per reading, a sleeping primary would expire sessions many times too late. |
| Samples of the history | An unchanged namespace sleeps until its oldest sample expires. | A sample every 2.5 s is 4,000 ticks/s for 10,000 primaries, for 5 minutes after one write. |
| A backlog of renewals on the node | It wakes the groups that have had a renewal. | Waking all groups adds load exactly during an overload. |

A group with live sessions gets one tick on each member for each round of renewals or probes, and none in between.

**A missed wake-up** would be a silent loss of liveness. In half of the simulator's processes, every sleeping group gets every tick anyway, and fails if that sends,
logs or needs a checkpoint, or if its own conditions say that it should be awake. The other half runs without this, because the extra ticks would hide a clock that stands still.
A tick that only changes internal state is not detected.

**These groups still get every tick:** those below the current feature level, those without a quorum, and primaries with release tickets or with more history than its minimum.

## The other costs per group

| Cost | Now |
|---|---|
| The manager collected and reconciled every report each second | Loops report the groups that had an event, at most 1,024 per collection. |
| Watched nodes, loading replicas and led groups were recomputed after each change | Counts and indexes (`WatchCounts`, `LedGroups`, `MemberNodes`, `LoadScheduler`) |
| Placement planned for every led group | Only for those with a target, a lagging backup or an affected member. The balancer searches 1,024 groups at a time, and all busy ones. |
| Each creation rewrote the ids of all confirmed groups | One record per range of 128 ids |
| Each deletion, and each survey of one group, described all groups | They visit only their groups. A sleeping group keeps its description. |
| Every checkpoint file was checked each second | 1,024 per second |
| The first 8 KiB chunk of a log, and 2 KiB pages of offsets | They start small. The live heap per empty group fell from about 31 KB to 18 KB. |

A group has no file descriptor: a node with 30,000 had 106-110 open. `/ready`, the metrics and `status` remain linear in the groups.

With sleep and the first four rows, a node with 30,000 namespaces still used 0.30 cores. Most of it was the memory ledger, which summed all accounts ten times a second until
[allocations](memory-allocations.md) replaced it. With that sum disabled and no client, it used 0.023 cores.
With the new ledger, one client with 20 operations per second, and 10 s after the last creation, it used 0.11 cores and a put took 2 ms at the median.
With 300 namespaces the same run had 0.18 cores and 8 ms, on code that was not yet compiled.

That measurement came too soon after the creations. In a later run, three successive periods of 10 s, from 15 s after the last creation, had 0.094, 0.066 and 0.066 cores. A period just after a profiler had detached had 0.12.
The profile of 15 s had 261 samples: 23% in `epoll_pwait2`, 13% in the failure detector's timer, of which the load samples are 5 points, 8% in `send`, 7% each in the loops' ticks and the WAL, and 3% in the ticks of groups.
So what remains is about 200 timer wake-ups a second and the client's calls, and the floor is the 0.023 cores above. The nodes needed a heap of more than 2 GB to admit 30,000 replicas; this run had 6.

## Events that concern every group

I expected sleep to suffice. It did not: with 30,000 namespaces, the kill of a node delayed puts by 3.9 s. After its return puts failed, and the cluster was not healthy within 60 s.
A restart of all nodes had no serving group after 50 s.

| Cause | Change |
|---|---|
| One task started 5,000 view changes or sent 15,000 probes. The loop counted as stalled, which started more view changes. | With over 512 groups on a loop, those without clients get a node-wide event 128 per tick (`GroupNotifier`). |
| Thousands of groups retransmitted into a queue that was already long | At most 256 groups without clients get a tick per pass, so their timeouts stretch with the queue. |
| The poll that confirms restarted replicas named all groups. Its reply took longer than its timeout, and was requested again. | It names at most 1,024, and its interval grows with the unconfirmed groups. |
| `status` kept the control loop from its heartbeats | It yields after 1,024 groups. It takes 1.5 s in all. |
| Balancing returned 4 primaries per second to a restarted node | Groups without requests move 32 at a time while the counts differ by over 128. 5,851 transfers then took about 40 s. |

These were measured together, with the ledger's sum made rare. The slowest put took 155 ms after the kill and 109 ms during the return, and none failed.
All nodes restarted in 28 s, in which the four cores were saturated.

**Open.** A node parses each reply to a `status` in one task, and gossip compares whole buckets of hashes. Both grow with the groups.
