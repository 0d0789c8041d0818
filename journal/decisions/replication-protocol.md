# Replication: what the papers say, and where we depart from them

Sources read: Liskov and Cowling, *Viewstamped Replication Revisited* (VRR), sections 1 to 4 and 7; Michael, Ports,
Sharma and Szekeres, *Recovering Shared Objects Without Stable Storage* (DISC 2017), its introduction.

## What VRR says

A primary, fixed by the view number, orders requests and commits each one that f+1 of 2f+1 replicas hold. Backups that
stop hearing from it send their whole logs to the next primary, which takes the one with the greatest last normal view,
then the greatest length. Nothing is written to disk: a crashed replica asks f+1 others, the primary among them, for
the log. A reconfiguration is the last request of an epoch, and replaced replicas serve state until f+1 new ones have
it. The paper assumes that a majority never restarts at once.

Michael et al. show that this recovery restores the operations a replica held but not the promises it made, and repair
it with crash vectors: each reply lists the incarnations its sender knows, and a collector drops replies of
incarnations that have since been superseded.

## Departures

| VRR | Here | Why | Test |
|---|---|---|---|
| No disk | An entry counts after `fdatasync`; metadata is durable before any message | A power loss of all members must lose nothing | `commitsOnlyWhatAQuorumHasSynced` |
| State transfer truncates, then adopts the view | Entries are staged; log and last normal view change in one write | The short log wins the next view change | `keepsItsLogUntilTheLogOfTheLaterViewHasArrived` |
| One timeout starts a view change | A quorum of current suspicions does | One broken link would disrupt the group forever | `oneBrokenLinkChangesNoView` |
| Recovery has one round | It first reads, then registers, an incarnation | A delayed DoViewChange outlives its sender's memory | `discardsTheVoteOfAnEarlierIncarnation` |
| Only normal replicas answer a recovery | A backup in a view change does too | It may never fetch the view's log | `LaggingMemberTest` |
| A majority never restarts | Group recovery, a view change among all members | Any disk may be an old copy | `groupRecoveryNeedsEveryMember` |
| Messages carry logs | They carry positions | A view change must not cost a state transfer | `newPrimaryFetchesACommittedEntryThatItLacks` |
| Reads go through the log, or use leases | A quorum confirms the view | No disk and no clock | `neverConfirmsAReadOnADeposedPrimary` |
| The client table changes at prepare time | It is part of the state machine | A truncated request suppresses its own retry | in the `statemachine` module |
| CheckEpoch is a logged request | It is a quorum-confirmed read in the new epoch | A primary serves only after its first entry has committed, so the read proves the same | `swapsResizesAndLeavesTombstones` |

## Decisions

**One durability barrier instead of a rule per message.** A replica changes its metadata in memory at once, and all its
outgoing messages wait until that write is durable. The alternative, an "installing" status that waits before the change,
drops the Prepares that arrive meanwhile and needs one more round trip. With the barrier no message type can be forgotten.

**No viewstamps in the log.** Raft-style matching would reuse an uncommitted suffix. We refetch everything after the
replica's own commit number: that suffix is a few entries, and StartView carries it. A shortcut for logs with the same
last normal view was designed and dropped, because a member that fetched committed entries while entering an epoch has
last normal view 0 without holding view 0's log.

**Committed entries install early.** Staging a whole transfer needs unbounded memory, and loses all progress at a view
change. Committed entries that reach at least as far as the replica's log can replace it at once: every committed entry
it held is among them. The checkpoint download belongs to the replica, not to its status, so it survives view changes.

**Who may enter an epoch without recovery.** The first idea was "any member that is not recovering". Reasoning found this
counterexample with a single loss. A commits the move from {A,B,C} to {A,B,D}, and A and D commit w in the new epoch. A
is wiped, and recovers in the *old* epoch from B and C, who missed the commit. A and B then enter the new epoch as fresh
members and form a quorum without w. Naming each member's incarnation in the configuration is not enough, since a number
that only the old primary saw can be chosen again. So a replica whose recovery ends with a reconfiguration at the end of
its log recovers again in the next epoch (`memberThatRecoveredInTheOldEpochRecoversAgainInTheNewOne`).

**Timers run on ticks, capped at 100 ms a step.** A replica that resumes from a pause would otherwise time out before it
has read the answers that wait in its sockets.

## When a reconfiguration may be proposed

A quorum of the next configuration, learners included, had to sync a no-op. [The simulator](simulator.md) found two ways in which
that gave up a working member and left the group without a quorum. A learner proves only its link to the primary, which is of no use
once the primary's disk has stalled. And two of three are a quorum, so five members shrank to three of which one had failed.

| Option | Verdict |
|---|---|
| Learners prove their links to all members | Not built. It needs new messages, and does not cover shrinking. |
| All next members sync if a responsive member leaves, and a quorum otherwise | Growth removes nobody, yet a primary with a stalled disk can add two learners that the backups then need for a view change (`primaryWithAStalledDiskDoesNotGrowItsGroup`). |
| All next members sync, unless only failed members leave | A group with a failed member could not grow. |
| **Every remaining member that looks caught up syncs, the primary too, and the no-op commits. If a caught-up member leaves, all the others must be caught up.** | Chosen. Repair still needs only a quorum. An undetected failure delays a change until it is detected, for at most 3 s of silence. |

My first version did not require the commit. A primary that receives nothing takes both backups for failed, is a quorum with its learner,
and its proposal still reaches the backups (`primaryThatReceivesNothingFromItsBackupsDoesNotReplaceOne`).

Learners do not sync the no-op: they fetch only committed entries, and report what they have executed. One that failed in the last
500 ms can still join. After a swap the remaining members are a quorum without it. Growth with a failed member needs one of its two.

Three scripted tests reached their state through a proposal that a remaining backup had not acknowledged. They now let the no-op
through and drop what follows. No assertion was removed. That change has had no second reader.

### Why learners need not sync the no-op

The no-op protects availability only. Safety does not depend on what a learner holds when it is named, even after a power loss:

1. The reconfiguration entry commits on f+1 members of the *old* epoch, whose disks then hold the whole log before it. A learner
   counts toward no quorum of that epoch.
2. A new member is `Transitioning`, and casts no vote, until it has executed that entry. `StateTransfer.install` writes the metadata
   with the entries, so `EpochStarted`, `LearnerProgress` and every vote wait for the sync. A power loss undoes nothing that a
   learner has reported, which also makes `--trust-disk` safe here.
3. After a reboot a learner has another incarnation than the one that the configuration names, so it enters the epoch recovering. An
   ordinary recovery copies the primary's log. A group recovery starts no view until some log reaches the start of the epoch, and
   fetches it from the previous members otherwise.
4. An old member that holds the entry keeps it until a quorum of the new members has sent `EpochStarted`. So at every moment the log is
   on f+1 disks of one of the two configurations.

`ReconfigurationPowerLossTest` cuts the power of all nodes after every delivery, flush and sync of two swaps and a growth, in two of
them with learners that hold nothing, and with and without one corrupt disk. A sync by the learners would add two round trips to
each reconfiguration and only narrow the 500 ms above, so it was not built.

## Sources of committed entries

"Any replica can be the source of committed entries" was wrong. They are in the log of every view from the one in which they committed,
but not of earlier views. The rule that makes a transfer safe is: **a replica's view is at least the one in which its executed entries
committed.** Between members it holds because a message raises the recipient's view before it is handled. A non-member's view was
ignored, since a replaced member holds exactly the start of the epoch. But a replaced member can become a learner of the same epoch. A
transitioning member fetched view 1's entries from one, became a backup of view 0, and acknowledged more than the deposed primary's log.

| Transfer | Source | Why the rule holds |
|---|---|---|
| View change, recovery, a lagging backup | A member | Its reply raises the view, which cancels the transfer |
| The start of an epoch, for `Transitioning` and `GroupRecovery` | A member | Its reply raises the view |
| The same | A previous member | `MessageDispatcher` drops entries and checkpoint offers from a source that is beyond the start of the epoch |
| A checkpoint download that outlives its role | Any of these | The offer passed one of the checks above, and views only rise within an epoch |
| A learner | The primary | It stores the primary's view, and its entries all precede the epoch that it joins |

Raising the recipient's view to the learner's would also work, but learners of the previous release send view 0. So would silence from
learners, with the same flaw. No progress is lost: a learner has entries of an epoch only once a quorum of its members holds them.

## Random schedules

`RandomScheduleTest` reorders, duplicates and delays any message, across restarts and epochs, which TCP in the whole-node
simulator never does. The first 20,000 seeds lost no commit. One, seed 12311, ended without a primary. The replicas were
right and the test was wrong: it wiped a learner, stopped counting that loss once the node held a tombstone, and wiped a
second node after the primary had named the wiped learner, so the group refused service after two known losses. The test
now counts such a loss until the epoch ends. That injects 18% fewer losses. The same change stopped requiring the event
`GROUP_RECOVERY_FETCHED_EPOCH_START`, which occurs in 3 of 4,000 seeds and has a scripted test. A second reader accepted both.
