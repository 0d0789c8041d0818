# Which test covers which failure

**Problem.** Most failures below had a test of one layer, whose neighbors were scripted. Tests of whole nodes with the
production client were added for those that cross layers, and they found three bugs that the layers' tests had passed:

- A recovery over a slow link never ended; see [state-transfer-probes.md](state-transfer-probes.md).
- A client lost the cluster when the backups, and then the primary, moved to new IP addresses: it talks only to the
  primary, so it never learned of the first moves. Periodic refreshes would wake every idle client and still miss quick
  moves, so a node now announces an address change to its connected clients.
- A client read another cluster's value. It had connected before `init`, so no handshake had given it a cluster id to
  pin, and it accepted a foreign node at a former address. A node now closes such a connection at its first request
  after the node got its id.

One scripted test could not fail for its purpose: it let the primary's disk finish before the recovery began. The test
`recoveryIncludesAnEntryThatThePrimaryHadNotSyncedWhenItAnswered` keeps the disk stalled, and is the only one in its
class that fails when the primary answers with its durable op-number.

## Failures that users of other systems reported

`SessionFailureTest`, `WatchFailureTest` and `DataFailureTest` run simulated nodes (`-Dfailures.seedCount=N` for more
seeds). `ResourceFailureTest` and `AddressChangeTest` run node processes.

| Failure | Test |
|---|---|
| An outage longer than the TTL ends sessions or overlaps leaders | `SessionFailureTest.outageLongerThanTheTtlEndsNoSessionAndOverlapsNoLeadership` |
| An isolated owner still leads when its successor starts | `SessionFailureTest.isolatedOwnerReportsTheLossBeforeItsSuccessorIsGranted` |
| An expired candidate gets the grant | `SessionFailureTest.candidateWhoseSessionExpiredGetsAnErrorAfterTheLeaderResigns` |
| A paused owner resumes and writes | `SessionFailureTest.ownerThatResumesAfterItsTtlIsFenced`; the scenario `random-faults` |
| The primary's stalled disk blocks the group or expires sessions | `SessionFailureTest.stalledDiskOfThePrimaryCausesAFailoverAndEndsNoSession`; `ResourceFailureTest.faultyDiskOfThePrimaryCausesAFailoverAndTheNodeRejoinsAfterwards` |
| Frequent view changes keep a dead session alive | `SessionFailureTest.deadOwnerExpiresAlthoughTheViewChangesEveryHalfTtl`; `SessionTest.deadSessionExpiresDespiteRepeatedViewChanges` |
| A resumed primary answers queued reads with old values | `DataFailureTest.pausedPrimaryAnswersNoQueuedReadWithAStaleValue` |
| An increment whose reply was lost applies twice | `DataFailureTest.incrementsWithDroppedRepliesApplyOnceAndReturnTheirFirstResults` |
| Compaction makes a slow watcher skip events silently | `WatchFailureTest.watcherThatStopsReadingGetsAPrefixOfTheEventsAndThenACompactionError` |
| A progress report overtakes events | `WatchFailureTest.progressThatIsRequestedDuringCatchUpFollowsItsEvents` |
| A watch stays on a node that is cut off | `WatchFailureTest.watchOnACutOffNodeResumesElsewhere` |
| A reconnect of all clients expires sessions | `SessionFailureTest.reconnectOfAllClientsUnderOverloadEndsNoSession`; `ResourceFailureTest.reconnectOfAllClientsUnderLoadEndsNoSession` |
| A slow recovery transfers checkpoints forever | `DataFailureTest.recoveryOverAThrottledLinkNeedsOneCheckpointTransfer` |
| An old disk forms a quorum without an acknowledged write | `DataFailureTest.oldDiskWaitsForTheOnlyOtherHolderOfAWrite` |
| Two clusters merge through a reused address | `AddressChangeTest.nodeOfAnotherClusterAtAFormerAddressIsRefusedAndBothSidesNameTheClusterIds`, `clientThatConnectedBeforeTheInitRefusesAnotherClusterAtTheSameAddress` |
| A full disk blocks groups, or needs a restart | `ResourceFailureTest.faultyDiskOfThePrimaryCausesAFailoverAndTheNodeRejoinsAfterwards` |
| An exceeded quota blocks more than growth | `DataFailureTest.exceededQuotaBlocksOnlyGrowthOfItsOwnNamespace` |
| A 50 MB listing or an oversized value breaks the session | `ResourceFailureTest.largeListingIsConsistentAndAnOversizedValueGetsATypedError` |
| Peers or clients keep old IP addresses | `AddressChangeTest.peersAndClientsFollowEachNodeToANewIpAddress`, `peersAndClientsResolveANameAgainAfterItsIpAddressChanged` |
| One broken link causes endless view changes | `DataFailureTest.cutLinkBetweenThePrimaryAndOneBackupChangesNoViewAndDelaysNoWrite` |

## Counterexamples to plausible implementations

| Failure | Test |
|---|---|
| A log that was truncated for a state transfer wins a view change | `ViewChangeTest.keepsItsLogUntilTheLogOfTheLaterViewHasArrived` |
| A delayed vote of a member that was wiped since completes a view | `RecoveryTest.discardsTheVoteOfAnEarlierIncarnation` (one wipe) |
| A rolled-back member and a lagging one form a view | `RecoveryTest.oldDiskWaitsWhileTheOtherHolderOfAWriteIsCutOff`; `DataFailureTest.oldDiskWaitsForTheOnlyOtherHolderOfAWrite` |
| Answers to an earlier group recovery start a later view | `RecoveryTest.answersToAnEarlierGroupRecoveryStartNoLaterView` |
| Group recovery hides a new incarnation from one member | `RecoveryTest.groupRecoveryVoidsADelayedVoteAtEveryMember` |
| A second wipe reuses an incarnation | `RecoveryTest.discardsTheVoteOfAnEarlierIncarnation` (two wipes) |
| The watermark misses the rollback of a view promise | `ViewChangeTest.sendsNoVoteBeforeItsPromiseIsDurable` with `WatermarkTest.rollbackOfAnyDurableWriteIsDetected` |
| Recovery takes only the primary's durable log | `RecoveryTest.recoveryIncludesAnEntryThatThePrimaryHadNotSyncedWhenItAnswered` |
| A rolled-back member accepts a duplicate StartView | `RecoveryTest.rolledBackMemberIgnoresADuplicateStartViewOfAGroupRecovery` |
| A rebooted member drops its uncommitted suffix | `RecoveryTest.rebootedReplicaKeepsItsUncommittedSuffix` |
| Unsynced records are read from the page cache and acknowledged | `StorageCrashTest.keepsDurableWritesAfterACrashAtEveryOperation` (kill, start, power loss) |
| Stale members adopt a lagging log of a later epoch | `ReconfigurationTest.newsOfALaterEpochAbortsARecoveryOfTheOldOne` |
| A replaced member deletes the last copy of a write | `ReconfigurationTest.replacedMemberKeepsItsStateUntilANewMajorityHasIt` |
| A declaration of loss revives an ended epoch | `control.PlacementTest.lostDeclarationCannotReviveAnEndedEpoch` |
| An old descriptor starts empty replicas | `control.PlacementTest.oldDescriptorNeverStartsWipedNodesAsANewGroup` |
| A namespace is re-created while its old majority serves | `NamespaceLifecycleTest.catalogSideOfAPartitionCannotReplaceAGroupThatServesOnTheOtherSide` |
| An aborted group serves beside its successor | `NamespaceLifecycleTest.groupWhoseStartReportsAreLostNeverServes` |
| A renewal succeeds while an inherited expiry can still commit | `ViewChangeTest.servesOnlyAfterAQuorumHasInstalledTheView`; `SessionTest.renewalBehindAnAppendedExpiryWaitsForItsOutcome` |
| A revoked holder keeps extending its deadline | `statemachine.ElectionTest.successorOfARevokedLeaderWaitsAFullTtlAcrossViewChanges` |
| A delayed registration revives an evicted client | `ClientTableTest.delayedRegistrationDoesNotReviveAnEvictedClient` |
| A rejected retry hides that the first attempt committed | `WriteTest.timeoutAfterAnUnansweredAttemptIsUnknownEvenIfTheRetryWasRejected` |
| A cached success extends a leadership | `client.ElectionTest.retriedRenewalCountsFromItsFirstSend`, `cachedGrantOfAnExpiredSessionIsNeverReported` |
| Nobody replaces a quickly restarted primary | `ViewChangeTest.restartedPrimaryStartsAViewChangeEvenIfNobodySuspectsIt` |
| A member stays alone in a later view | `ViewChangeTest.memberAloneInALaterViewRaisesTheViewOfTheOthers` |
| An idle group leaves a member behind | `NormalOperationTest.wakesAMemberThatMissedAViewChangeAndTheLastCommit` |
| Torn log tails on all members count as losses | `DataFailureTest.powerLossThatTearsEveryLogLosesNothing`; `StorageCrashTest.keepsDurableWritesAfterACrashAtEveryOperation` |
| New members restart without any state of their epoch | `ReconfigurationTest.newMembersThatRebootWithoutTheEpochsStateFetchItFromThePreviousOnes` |
| A returning member joins a group that was recovered by force | `DisasterRecoveryTest.forcedRecoveryUsesANewGroupThatAReturningMemberCannotJoin` |
| A restore makes an old token current | `DisasterRecoveryTest.restoreOfAnOldBackupNeverMakesAnOldTokenCurrent` |
| A corrupt log wins group recovery by its last normal view | `RecoveryTest.corruptLogNeverWinsGroupRecovery` |
| An earlier copy of a member confirms a deposed primary's read | `RecoveryTest.earlierCopyOfAMemberConfirmsNoRead` |
