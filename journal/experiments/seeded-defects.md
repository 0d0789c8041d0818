# Seeded defects

## Problem

A passing fault test proves little unless it fails when the protocol is wrong. 49 defects were inserted one at a time
into a copy of commit 58ad164. Each ran against the committed tests of its module (for the control plane, the scripted
whole-node tests), and separately against `simulate --seed 1`, until the first failure or 150 seeds; 50 for the later
ones, because the machine was overloaded. Without a defect all of these pass.

## Result

The tests missed 8 defects at first, and now catch all 49. The simulator caught 21 and missed 28.

| Defect | A test that fails | Simulator |
|---|---|---|
| A backup acknowledges before its sync | `NormalOperationTest.commitsOnlyWhatAQuorumHasSynced` | seed 21 |
| A read needs no quorum | `NormalOperationTest.confirmsAReadOnlyWithARoundThatBeganAfterIt` | seed 123 |
| No crash vectors: messages and votes of superseded incarnations count | `RecoveryTest.discardsTheVoteOfAnEarlierIncarnation` | missed in 150 |
| Group recovery on a mere majority | `RecoveryTest.groupRecoveryNeedsEveryMember` | seed 1 |
| An empty disk starts in startup mode in epoch 0 | `PlacementTest.oldDescriptorNeverStartsWipedNodesAsANewGroup` | seed 6 |
| A new primary expires sessions without waiting | `SessionTest.noSessionEndsBeforeTheDeadlineOfAnAcknowledgedRenewal` | seed 4 |
| Checkpoints omit the client table | `ClientTableTest.retryAfterAViewChangeAppliesOnce` | seed 1 |
| Messages leave before the metadata is durable | `ViewChangeTest.sendsNoVoteBeforeItsPromiseIsDurable` | seed 2 |
| A repeated StartView is installed again | `ViewChangeTest.ignoresADelayedStartView` | missed in 150 |
| A backup truncates and adopts the view before the transfer | `ViewChangeTest.keepsItsLogUntilTheLogOfTheLaterViewHasArrived` | seed 4 (new check) |
| A restarted primary resumes its view | `ViewChangeTest.restartedPrimaryStartsAViewChangeEvenIfNobodySuspectsIt` | seed 10 |
| Recovery reaches only the primary's durable op-number | `RecoveryTest.recoversTheLogThatThePrimaryHoldsOnlyInMemory` **(missed at first)** | missed in 150 |
| A replaced member drops its state at once | `ReconfigurationTest.replacedMemberKeepsItsStateUntilANewMajorityHasIt` | missed in 50 |
| A replaced member drops its state once one new member has it | `RandomScheduleTest` | missed in 50 |
| `nextEpochForgotten` is ignored | `ReconfigurationTest.memberThatReusesTheNamedIncarnationRecoversAgainInTheNewEpoch` **(missed at first)** | missed in 150 |
| Any incarnation enters an epoch without recovery | `ReconfigurationTest.newMembersThatRebootWithoutTheEpochsStateFetchItFromThePreviousOnes` | missed in 50 |
| A corrupt log keeps its last normal view | `RecoveryTest.corruptLogNeverWinsGroupRecovery` | seed 5 (new check) |
| The primary counts itself before its sync | `NormalOperationTest.countsThePrimaryOnlyAfterItsOwnSync` | seed 39 |
| A read joins a round that began before it | `NormalOperationTest.confirmsAReadOnlyWithARoundThatBeganAfterIt` | missed in 50 |
| The longest log wins a view change | `ViewChangeTest.logOfALaterViewWinsOverALongerLog` (new) | missed in 50 |
| A primary serves before an entry of its view commits | `ViewChangeTest.servesOnlyAfterAQuorumHasInstalledTheView` | seed 1 |
| A collected vote outlives its incarnation | `RecoveryTest.discardsACollectedVoteOnceAnotherVoteRevealsALaterIncarnation` **(missed at first)** | missed in 50 |
| Crash vectors are not merged from third parties | `RecoveryTest.discardsACollectedVoteOnceAnotherVoteRevealsALaterIncarnation` **(missed at first)** | missed in 50 |
| The new incarnation comes from the disk alone | `RecoveryTest.discardsTheVoteOfAnEarlierIncarnation` | missed in 50 |
| Recovery needs only the primary's answer | `RecoveryTest.doesNotRecoverFromADeposedPrimary` **(missed at first)** | missed in 50 |
| A recovering member accepts any StartView of its view | `RecoveryTest.rolledBackMemberIgnoresADuplicateStartViewOfAGroupRecovery` **(missed at first)** | missed in 50 |
| An unverified disk resumes without recovery | `RecoveryTest.oldDiskWaitsWhileTheOtherHolderOfAWriteIsCutOff` | seed 4 |
| Recovery drops the uncommitted suffix when it begins | `RecoveryTest.rebootedReplicaKeepsItsUncommittedSuffix` | seed 2 |
| Truncation leaves the durable op-number unchanged | `RandomScheduleTest` | missed in 50 |
| Any replica serves uncommitted entries | `RecoveryTest.rolledBackVoterServesNoUncommittedEntries` **(missed at first)** | missed in 50 |
| A WAL behind its watermark counts as current | `StorageCrashTest.keepsAVerdictAfterACrashAtEveryOperationOfTheStart` | missed in 150 |
| The watermark never advances | `StorageCrashTest.keepsDurableWritesAfterACrashAtEveryOperation` | missed in 150 |
| The watermark of an earlier boot counts | `LocalStorageTest.staysUnverifiedAfterARebootUntilTheGroupWritesMetadata` | missed in 150 |
| The WAL is never synced | `StorageCrashTest.keepsDurableWritesAfterACrashAtEveryOperation` | seed 2 |
| Damage inside the WAL counts as a torn tail | `StorageCrashTest.reportsEveryDamagedSectorAndMissingFileThatMatters` | missed in 150 |
| A checkpoint's directory entry is not synced | `StorageCrashTest.keepsDurableWritesAfterACrashAtEveryOperation` | seed 13 |
| A retried write executes again | `ClientTableTest.retryAfterAViewChangeAppliesOnce` | seed 1 |
| A renewal succeeds behind an appended expiry | `SessionTest.renewalBehindAnAppendedExpiryWaitsForItsOutcome` | missed in 150 |
| A revoked leader's successor is granted at once | `ElectionTest.successorOfARevokedLeaderWaitsAFullTtlAcrossViewChanges` | seed 23 |
| A write's fence is not checked | `ElectionTest.pausedOwnerIsFencedAfterItsSessionExpires` | seed 1 |
| A renewal's deadline counts from the answer to its retry | `ElectionTest.retriedRenewalCountsFromItsFirstSend` | missed in 150 |
| A new session's deadline counts from the answer to its retry | `ElectionTest.retriedOpeningOfASessionCountsFromItsFirstSend` **(missed at first)** | missed in 50 |
| A rejected retry is reported as not applied | `WriteTest.timeoutAfterAnUnansweredAttemptIsUnknownEvenIfTheRetryWasRejected` | seed 1 |
| A group serves before the catalog has committed it | `NamespaceLifecycleTest.groupWhoseStartReportsAreLostNeverServes` | missed in 50 |
| A start request for an earlier process is accepted | `ClusterControllerTest.startupRequestForAnEarlierProcessIsRefused` | missed in 50 |
| Deletion does not wait for grants | `NamespaceLifecycleTest.deletionWaitsOutGrantsAndTheSuccessorStartsAboveThem` | seed 8 |
| Forced recovery asks for the old group id | `DisasterRecoveryTest.forcedRecoveryUsesANewGroupThatAReturningMemberCannotJoin` | missed in 50 |
| Forced recovery continues at the survivor's revision | `DisasterRecoveryTest.forcedRecoveryUsesANewGroupThatAReturningMemberCannotJoin` | missed in 50 |
| Replicas of a replaced or deleted group keep running | `DisasterRecoveryTest.forcedRecoveryUsesANewGroupThatAReturningMemberCannotJoin` | missed in 50 |

## Tests that passed with their own defect present

| Test | Why | Change |
|---|---|---|
| `neverConfirmsAReadOnADeposedPrimary` | The first tick told the primary of the later view, before its read round began | The round runs before any tick |
| `recoversTheLogThatThePrimaryHoldsOnlyInMemory` | The primary's disk resumed before the recovery began | It stays stalled, and the last entry needs a second transfer message |
| `rolledBackMemberIgnoresADuplicateStartViewOfAGroupRecovery` | The member could not choose an incarnation, so a weaker guard sufficed | StartView also arrives after that step |
| `memberThatRecoveredInTheOldEpochRecoversAgainInTheNewOne` | The recovered incarnation is not the named one, which is a separate guard | Kept; a new test reuses the named number |

Two of these rules overlap with others, and no schedule was found in which their absence alone loses a write. Their
tests check the rule itself.

- With recovery to the durable op-number only, the durability barrier still makes the primary sync its whole log before
  its answer leaves.
- An incarnation number repeats only if its recovery never reached a quorum of the old epoch. In the one schedule found,
  a growth from three to five with a declared loss, the new epoch's crash vectors would still reject the member later.

## The simulator

Most of its misses need two or three faults within milliseconds before a client sees anything. `ProtocolInvariants` now
checks three states that precede such a loss: a log that is shorter than its last normal view began, a recovery into a
view below one that had served, and a replaced member that drops its state early. The first turned two defects from
"missed in 150" into failures within five seeds. The other two have not caught their defects in this few seeds.

The simulator still cannot see a vote of a superseded incarnation, or a duplicated StartView, which TCP rarely delivers.
`RandomScheduleTest` and the scripted tests are the evidence for those rules, and a long simulator run is not.

## Serving from any member

20 more defects were put into one throwaway build, each behind a switch. The simulator caught 17. The seeds belong to
the commits of that day, and show only how rare a detection is.

| Defect | A scripted test that fails | Simulator |
|---|---|---|
| A backup accepts a response to its earlier run | `BackupReadTest.responseToAnEarlierRunOfTheBackupConfirmsNothing` | **missed in 700** |
| A backup reads before it has reached the commit number | `BackupReadTest.backupExecutesUpToThePrimarysCommitNumberFirst` | seed 94 |
| A backup of five asks only the primary | `BackupReadTest.deposedPrimaryAndOneBackupAreNoQuorumOfFive` | seed 132 |
| A new primary answers a round before its first commit | `BackupReadTest.newPrimaryRespondsOnlyAfterItsFirstEntryHasCommitted` | seed 45 |
| An unanswered forward is reported as a refusal | `AnyMemberTest.forwardedWriteThatCommitsUnseenIsNeverReportedAsNotApplied` | seed 10 |
| "Not applied" ignores an earlier attempt that is still open | `WriteTest.refusalOfAHedgedWriteIsUnknownWhileItsFirstAttemptIsOpen` (new) | seed 31 |
| The unknown outcome of an earlier attempt is forgotten | `WriteTest.refusalOfAHedgedWriteLeavesTheOutcomeOfItsFirstAttemptUnknown` (new) | seed 106; missed in another 150 |
| Writes wait for a silent member | `AnyMemberTest.pipelineLeavesAPausedMemberWithoutWaitingForIt` | seed 72 (new check) |
| A grant stream opens without a read round | `SessionTest.grantStreamOnALaggingBackupWaitsForItsSession` (new) | seed 14 (new check) |
| Streams have no periodic check | `AnyMemberTest.watchLeavesABackupThatIsCutOffFromThePrimary` | seed 13 |
| A read round has no timeout | the same | seed 12 |
| A forwarded caller counts as a node | `AnyMemberTest.forwardedLifecycleCommandDoesNotCountAsANodes` | seed 3 (new request) |
| A backup does not report its backlog | `AnyMemberTest.backlogOfABackupPostponesExpiryUntilItEnds` (new) | **not run: no check** |
| Each view change restarts the 60 s | `SessionTest.backlogPostponesExpiryForAMinuteInTotalDespiteViewChanges` | seed 72 (new check) |
| The renewal of a marked session is not logged | `SessionTest.noSessionEndsBeforeTheDeadlineOfAnAcknowledgedRenewal` | seed 1 (new check) |
| A refusal for memory is not logged | `WriteAdmissionTest.refusalConsumesItsNumberAndSurvivesAViewChange` | seed 72 |
| A backup's own pin skips a compaction | `HistoryRetentionTest.pinOfABackupDoesNotChangeItsExecution` (new) | seed 65 |
| The feature level rises although a member lacks it | `AnyMemberTest.watchLeavesAFormerPrimaryWhileAMemberRunsTheFirstRelease` (new) | seed 3 (new check) |
| A node below the group's level becomes a learner | `PeerLevelsTest.nodeBelowTheLevelOfTheGroupIsIgnored` (new) | seed 43 (new check) |
| A field above the group's level reaches the log | `LevelOneCompatibilityTest.optionsAndOperationsAreRefusedBeforeTheLog` | **not run: no check** |

At first only scripted tests covered three of them. The first needs a response that outlives its connection; `RandomScheduleTest`, which
delays single messages, does catch it. A missing backlog report makes a session expire on time, which no history check can
call wrong. And a simulated node of the first release only announces level 1 and runs the current code, so it cannot diverge.

The first 150 runs with such nodes found a real defect nine times: at level 1 a former primary kept its streams, and sent
read rounds to a primary that could not decode them. It now ends its reads when it stops serving.

The first bound on a postponed expiry, 120 s with nodes paused for 62% of the time, was wrong: it failed 10 of 200 correct
runs, because the serving clock omits part of each pause. The four that were examined expired after 125-135 s. It is now 180 s with
43% of pauses, which passed 300 of 300, and still catches its defect.

### The three missed defects

Each now has a check. A backup asserts that a response is not for a round that it has not started, which detects a response to an earlier
run long before one makes a read stale. One run in fifty pauses a single member that has renewals, and requires that a dead session outlasts
that backlog. And no node of the first release may execute a command that `FeatureGate` assigns to a later level.

These three, and ten of the others, ran again at b996672, from seed 1 until the first failure:

| Defect | Seed |
|---|---|
| A backup accepts a response to its earlier run | 176 |
| An unanswered forward is reported as a refusal | 762 |
| "Not applied" ignores an earlier attempt that is still open | 1 |
| Writes wait for a silent member | 72 |
| A grant stream opens without a read round | 37 |
| Streams have no periodic check | 157 |
| A forwarded caller counts as a node | 8 |
| A backup does not report its backlog | 30 |
| Each view change restarts the 60 s | 72 |
| A refusal for memory is not logged | 141 |
| A backup's own pin skips a compaction | 139 |
| The feature level rises although a member lacks it | 4 |
| A field above the group's level reaches the log | 4 |
