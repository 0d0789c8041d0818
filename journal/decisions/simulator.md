# The deterministic simulator

## Problem

The rare failures of this system need several faults within milliseconds, across the protocol, the disk and the
management layer. Real processes reach few such interleavings, and cannot repeat one.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| What runs | Replicas alone, or whole nodes and clients | Whole nodes and clients, behind the runtime interfaces. A seed costs more, but covers routing, gossip, the catalog and the WAL. |
| Network | Independent messages, or TCP | TCP: ordered connections that stall, reset, and deliver a dead process's data late. Duplicates and reordering arise from reconnection, as in production. |
| Disk timing | Suspend inside a system call, or delay whole tasks | Delay whole tasks, which needs no threads. A crash inside a task is an `Error` thrown by the n-th file operation. |
| When faults occur | Uniformly, or at transitions | Both. Each seed enables a random subset of faults, and some follow a protocol event, a commit or another fault within milliseconds. |
| Bound on losses | One node at a time, or per configuration | Per configuration, retired ones included, so that two members of five can lose state. |
| Liveness | After all faults, or under one that stays | Both in turn. The second phase keeps faults on up to three nodes, a minority of each namespace. In a quarter of the seeds it instead destroys a node, reboots others and declares the loss. |

Besides the clients' history, a run checks that replicas execute the same command at each op-number, agree on each
epoch's members and write identical checkpoints, and that no unchecked exception is thrown or logged.

## What failed

- The first 4,600 seeds all passed, which said little. Inserted defects showed that acknowledging before the sync was
  found once in 1,000 seeds, and missing crash vectors never. Request bursts, faults at commits, follow-up faults and
  stalled single connections were added for that reason.
- The loss bound first counted a wiped node as recovered once it was normal. If its log ends with a reconfiguration, it
  must recover again in the next epoch. A second wipe then exceeded f, and the group was right to refuse service.
  A second reader accepted this: no check changed and the excluded second losses exceed f, although the bound is
  conservative, since it also excludes them after a proposed reconfiguration that never commits.

## Findings

About 36,000 seeds, over several versions of the simulator, found no safety violation. One liveness bug appeared, in a
run with an unrelated inserted defect: a namespace was created again with a lower group id than its predecessor, because
two catalog primaries had used their reserved blocks of ids out of order. Clients then ignored the new group forever.

| Inserted defect | First failing seed |
|---|---|
| Startup mode on an empty disk; group recovery on a majority; sending before the metadata is durable | 14-15 |
| Trusting a rebooted disk; reading without a quorum; a restarted primary resumes its view | 27-34 |
| A corrupt replica keeps its last normal view; acknowledging or counting an entry before its sync | 340-602 |
| No crash vectors; recovering from the primary alone | none of 1,500 |
| Entering the next epoch after a recovery without recovering again | none of 1,000 |

The first three rows and the last were measured before the faults above were added. The defects that no seed finds
need scripted tests. In 10,000 seeds `INCARNATION_SUPERSEDED` and `GROUP_RECOVERY_FETCHED_EPOCH_START` never occurred.
Forced recovery, restore and address changes have scripted tests only.

A fifth of the seeds end by wiping f+1 members of one group, which must then answer no read.

A run of 64,000 seeds at ab96443 on 16 machines had five liveness failures (2200278, 2301843, 2302227, 2303783 and
2603288), each a re-created namespace that clients could not reach. It predates the fix of the group ids above.

A run of 100,000 seeds at 3c32644 had one failure, seed 12001546, and the check was wrong. A primary started view 3 in
memory and was killed before the write was durable, so it had sent nothing. It restarted, started view 3 from another
quorum with a shorter uncommitted suffix, and left the view within the same step. The check saw only the first start and
demanded that log. It now also records a start that shows only as a new last normal view.
A second reader found it as strict: only the view's own primary can lower the bound, as before, and views whose start was
missed now have one; neither version verifies that the superseded start was not durable.

| Commit | Seeds | Failures |
|---|---|---|
| 867bfce | 1,020,000, on 80 machines; about 5,000 simulated hours | 0 |
| f1c01fd | 105,600 others | 0 |

In the first 989,400 of the million, every protocol event but one occurred. The rarest were
`GROUP_RECOVERY_FETCHED_EPOCH_START` (147), `LEARNER_DISMISSED` (2,465) and `CHECKPOINT_DOWNLOAD_FAILED` (27,293), and
refusal after more than f losses was checked 197,569 times. `INCARNATION_SUPERSEDED` never occurred: it needs a second
process with one name, or a node that returns after it was declared lost, and only scripted tests had those.

## A faulty minority

The second liveness phase first kept one node down, paused, isolated or with a stalled disk. It now gives each node of a
minority one of nine faults, among them a full disk, a stalled thread, and one-way and partial partitions. A partial
partition spares the clients' links, as no node forwards requests. In a tenth of the seeds a node is also declared lost
while it is only killed, paused or isolated, and then returns, which reaches `INCARNATION_SUPERSEDED`.

| Frequency | Finding | Fix |
|---|---|---|
| 1 of 8,000 seeds | A primary of five was cut off from two backups, and a third had a stalled disk but still answered. The primary saw a quorum, and two suspicions are no quorum, so the group never committed again, although three members were healthy and connected. | A backup does not count once it has owed a sync for 3 s while the failure detector reports it. `ViewChangeTest` |
| 1 of 3,000 | A group of five shrank to three, two of which had failed 300 ms earlier and still looked caught up. | A quorum of the next configuration must first sync a no-op. `ReconfigurationTest` |
| 1 of about 60,000 | The loop of a primary stalled, and its group moved on. Connections on the node's other loop answered OVERLOADED once the queue to that loop was full, which clients take as the answer of a serving primary, so they never left. | The answer is UNAVAILABLE once the loop's tick is 1 s overdue. `BacklogTest` |

Three checks were wrong for the new faults, and were changed after they had failed:

- A reconfiguration that is proposed within 100 ms of the faults can still give the faulty nodes a majority, and no
  protocol prevents that. Such a run skips the remaining progress checks, and counts as
  `liveness.majority_lost_by_reconfiguration`: about 1 seed in 10,000. One faulty node can never cause it.
- A superseded node exits when the first of its replicas is durably recovering. Another may have been recovering only in
  memory, has sent nothing since, and resumes from its disk as if the news had not arrived. The check that a recovery
  never ends in an old view now forgets a recovery when its process stops, but only if it began with this event. Such a
  node may therefore exit more than once.
- A removed node does not count toward the majority of nodes that a later declaration needs. The simulated operator now
  runs `node resume` for a node that has returned, and repeats it during the next declaration, because the only node that
  knew of it may be the lost one.

With the first two fixes and these checks, 34,000 seeds passed. In them two of five members were faulty 8,614 times, and
`INCARNATION_SUPERSEDED` occurred 3,514 times.

A first version of `BacklogTest` also stalled a loop that hosts no group, and in 7 of 20 seeds at least one of six clients
had no answer after 8 s. Such a loop had no timer, so the failure detector did not report it, and a client whose ping
had timed out could reconnect to the same loop. The test was narrowed to the group's own loop. A second reader found that
**less strict**, restored the case and added the check that the primary moves. Every loop now has a timer of 250 ms.
Of 160 runs, 74 fail without that timer and none with it.

### Second reading

| Change | Verdict |
|---|---|
| Progress checks are skipped after a reconfiguration to the faulty nodes | As strict. It needs a quorum of faulty members, so no run with one faulty node, the only kind before, can skip. A later proposal cancels the excuse. A run that skips still checks its history, but has no final reads. |
| A superseded replica's recovery is forgotten when its process stops | As strict. The event never occurred in the earlier runs, and a recovery that is durable is recorded again at the restart. For such a node, the bound is then the view at the restart, which is no lower. |
| The operator runs `node resume` | As strict. It happens only after the new return of a lost node, and must itself succeed. |
| The test of shrinking a group drops packets instead of pausing | Stricter: it fails with the `Primary` of 2dbb151. |
| `StorageWorkload` stores empty node records instead of deleting them | As strict. It draws the same numbers and compares the same records. The deletion is gone from the product, and no caller at 2dbb151 passed a null value, so no released WAL contains one. |

## Runs with a faulty minority

| Code | Seeds | Failures, all for lack of progress |
|---|---|---|
| 9561d9b with the timer of idle loops | 120,000 | 66002699 |
| b590ca8 with the fix of the pacer | 220,000 | 75122738, 75523278, 75930359, 76427082 |
| 145c306 | 1,860,000 others, on 60 machines; about 10,000 simulated hours | 127533255 |

No run violated safety. At 145c306 all 28 protocol events occurred, `GROUP_RECOVERY_FETCHED_EPOCH_START` least often (301).
Two of five members were faulty 468,728 times, refusal after more than f losses was checked 372,128 times, and 167 runs
skipped progress checks after a reconfiguration.

- **66002699 (product).** One client could not write to one namespace for 40 s, while its connection sent batches. The code
  had two defects that explain the trace. Each renewal restarted the batch interval, so a namespace without a session
  could miss every batch. The time after `CLIENT_EVICTED` or `OUT_OF_ORDER` counted as silence, which prolonged the pacing.
  Three cases of `CongestionTest` fail without the fix, 915eeee.
- **The four of the second row (check).** A node with a full disk syncs entries until it has to extend a file. It took part in a
  reconfiguration more than 100 ms after the injection, and failed afterwards. Its fault now starts at its first failed
  write, so the 100 ms count from then, and until then it does not count as faulty. The final reads can be skipped for the
  same reason. This change followed the failures. A second reader found it **less strict** but justified, since the old check demanded
  the impossible. An excused run has no final reads that could reveal a lost write; its history is still checked.
- **127533255 (product).** 133 ms after the faults, a group of five replaced a healthy member with a learner. The primary's disk was
  stalled and one backup was paused, both still undetected, and the learner was cut off from the two healthy backups but not
  from the primary. The three that were left could not change the view, and the group served nothing while the faults
  lasted. The no-op before a reconfiguration proves only the links to the primary.
- **75122738 (product, besides the check).** A group shrank from five members to three, one of which had been unreachable for
  0.6 s. That left no margin, and the next failure stopped the group.

0dc7957 fixes the last two ([replication-protocol.md](replication-protocol.md#when-a-reconfiguration-may-be-proposed)), and
changes no check. Seed 127533255 and the seeds 1,000 to 4,999 pass with it. One of those counted
`liveness.majority_lost_by_reconfiguration`, so that exemption is still in use: members can fail after they have synced the no-op.

At 531f346, 99,999 of the 100,000 seeds from 300,000,000 passed. In **300030789** the check was wrong, as in 12001546: a primary started view 1 in
memory only, and later again through a group recovery, with every committed entry but a shorter uncommitted suffix. A recovering replica reports its new
view only once that is durable, and this one's storage failed in between, so the check still demanded the first start's log. It now compares last normal
views across a node's processes. A second reader agreed, but found that any second start could then lower the bound; now none can once the view has served or
a backup has entered it. With that check, the 10,000 seeds from 300,025,000 pass.

With the code of c04b989, all 1,000,000 seeds from 400,000,000 passed, in ten runs of 100,000.

## A defect that a million seeds missed

A transitioning member could copy a later view's log from a learner, and become a backup of view 0
([replication-protocol.md](replication-protocol.md#sources-of-committed-entries)). The simulator missed it for two reasons, and each sufficed.

- **It did not reach the state.** The member must stay cut off from all members, but not from a previous member, while the group changes
  view and readmits that node. In 6,000 seeds a member was transitioning 13,223 times. Previous members answered 106 times, and never as learners.
- **No check saw the state.** The copied entries are committed, so all replicas execute the same commands. Something fails only if the
  deposed primary then reaches that backup before either hears of the later view.

`LogPrefixInvariant` now records each view's log and compares every backup with it at each flush. `FaultInjector.prolongStatus` cuts a
replica that enters a transient status off from its members alone, for 2 to 10 s, and restarts the primary. The administrator's `READMIT`
swaps a member for the one that was just replaced. With the fix reverted:

| Simulator | Seeds, from 1 | Failures |
|---|---|---|
| The invariant, with the old faults | 6,000 | 0 |
| And the prolonged statuses, and `READMIT` as one of seven commands | 6,000 | 1 |
| And triple weight for `TRANSITIONING`, and a readmission every 0.1 to 1 s in 30% of the seeds | 10,000 | 33 |
| The same without the invariant | those 33 | 0 |

With the fix, the same 10,000 seeds pass. Seeds change their meaning with the code. At 5cd5e5c, with the condition in
`MessageDispatcher.dispatchStateOfNonMember` made always true, 7 of the first 2,000 fail: 81, 83, 190, 607, 690, 1824 and 1987.

Every protocol event on this path had occurred in the million seeds. Counters of single events say nothing about their overlaps, and a status
that lasts milliseconds overlaps with little unless a fault prolongs it.

### Two false alarms of the new invariant

At d283cbe, 2 of 60,000 seeds failed with "a longer log than its primary's", and the check was wrong. It recorded a view's log only if the
primary was normal when it flushed or sent entries. For a view without a record, it compared a backup with the start of the epoch.
But a message waits until the metadata is durable, so StartView can leave after its sender has left the view.

| Seed | Why the primary was never observed as normal | Op-number of primary and backup | Bound of the check |
|---|---|---|---|
| 710059861 | It started view 1 and promised view 2 in one iteration of its loop. | 17 | 0 |
| 710050336 | It started view 5 by a group recovery on a stalled disk, reported `RECOVERING` until the sync, and stepped down before that. | 98 | 36 |

The late StartView is safe: its view is durable by then, and the network could have delayed it as long.

Skipping views without a record would have weakened the check. Recording at `VIEW_STARTED` would still miss a held Prepare. So the log is now
recorded when a replica starts and when it creates a message (`ReplicaHost.onMessageCreated`), for StartView in any status. The comparison is unchanged.

| d283cbe | Before | After |
|---|---|---|
| The two seeds | Fail | Pass, with identical traces up to the former failure |
| Seeds 1 to 2,000 | Pass | Pass, with the same trace hash |
| The same, with the condition in `dispatchStateOfNonMember` always true | 272, 314, 460 and 741 fail | The same four fail, with the same messages |

This change followed the failures, so a second reader, also a model, checked it by reading and found it justified. Every message passes
`ReplicaContext.send`, only a primary creates StartView, and a recorded entry is never replaced while its replica runs. The new recording
points therefore add only entries that the primary held in that view, and a backup is still compared after every flush.

## The cost of a seed

A million seeds on one machine take about 55 CPU-hours. The aim was a seed several times cheaper with the same events. **It was
missed: the gain is 17%.**

I expected a hot spot in the simulator. JFR shows none: with library calls included, no method of ours has more than 1.9% of the
samples. The event queue has 4%, sampling of leaders 3%, the simulated disk 2%, and replica ticks 9%.
Most of the rest is production code that handles messages. A seed allocates about 95 MB.

The JVMs of a comparison ran at the same time, with three threads each, and started each batch of 150 seeds together. The machine was
saturated by other work, so only ratios count. The figures cover six batches after two for warm-up. In all eight, the sum over the
seeds' trace hashes and counters was the same for every row.

| Version | CPU ms per seed | Ratio; its range over batches | MB allocated per seed |
|---|---|---|---|
| G1 with a 63 GB limit, hence without compressed references | 200 | 1 | 97 |
| Parallel collector, huge pages and a 12 GB heap (`simulator.options`) | 171 | 0.85; 0.73-1.07 | 79 |
| And five changes of code | 165 | 0.83; 0.72-0.98 | 70 |

Together the changes of code gain 3%, which is within the noise, so none was timed alone. Their shares before the change:

| Change | Samples | Allocation |
|---|---|---|
| Bit sets instead of tree maps for the dirty sectors of `Inode` | 1.7% | 3.9% |
| `Recorder` completes a leader's interval once, not at every sample | 1.9% | about 2% |
| `ReplicaContext` keeps the list of other members for an epoch | 1.0% | 1.9% |
| The scratch buffer of `Loop` grows on demand | 0.9% | 4.4% |
| `RemoteText` compiles its pattern once | 0.4% | 0.7% |

| Rejected | Result |
|---|---|
| A young generation of 256 MB under the 63 GB limit | Finished seeds filled the old generation. After 13 minutes the collector took about a quarter of the CPU time, 10% to scan cards. |
| Only the C1 compiler | 677 ms in the seeds' threads against 435, in the first batch |
| `FreqInlineSize=60`, `InlineSmallCode=600` | The first batch costs 35% less, the fourth and fifth the same |
| `AllocatePrefetchInstr=3`, `AllocatePrefetchDistance=512`, `AllocateInstancePrefetchLines=2` | Ratio 0.99 |
| `TypeProfileLevel=222` without compact object headers | Ratio 1.01 |
