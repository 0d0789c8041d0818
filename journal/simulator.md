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
| Liveness | After all faults, or under one that stays | Both in turn. In a quarter of the seeds the second phase destroys a node, reboots others and declares the loss. |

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
process with one name, or a node that returns after it was declared lost, and only scripted tests have those.
