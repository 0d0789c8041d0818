# Tests that had been loosened, or depended on timing

**Found by** an independent reader (a model), after CI had twice failed in tests that usually pass. A developer (a model) who had written none of these tests changed them.

## Loosened checks

| Test | What had changed | Now |
|---|---|---|
| `DetectionTest`, one pause of a busy primary | An expected failure became a test of the fault | The former check is an expected failure again. |
| `SlowLearnerTest` | The same | The same |
| `ControlLimitsTest`, records of deleted namespaces and removed nodes | The same, twice | The same |
| `PrimaryPlacementTest`, three nodes | A ratio of 1.3 instead of 1.25 | 1.25, which that seed now meets by chance: 9 of 24 seeds miss it, and the worst has 1.58. So the documented 1.3 was wrong too. An expected failure runs those seeds. |
| The simulator's `PlacementTest`, late successor | Eight stalls instead of one | The case of one stall has its own test, and [is fixed](failover-ignores-one-stall.md). |
| `DetectionTest`, earlier pauses | 100 ms instead of 85 | 85 ms; 24 of 24 seeds pass. |
| `StoppingNodeTest` | A handshake of 140 ms instead of 600 | 600 ms. The scripted transport now reports the accepted connection, as a real one does. |
| Python's callbacks that compute | Replaced by a unit test | Both exist. Under load and stalls, 30 runs used 8 to 12 threads, of 49 allowed. Why it had once failed is unknown. |
| The conformance case `large-responses` | The key was deleted during the second page, so a client could choose its revision too late | It is deleted during the first page again. The proxy answers a repeated request with that same page, which removes the inferred false alarm. |
| `bench ownership`, paused workers | A recorded grant ends at a pause of half the TTL instead of a whole one | Unchanged, because the former check was wrong. A session expires one TTL after its last renewal, which precedes the pause by up to a third of the TTL. A paused process cannot record its loss. |
| `ElectTest`, chain of forks | It accepted a chain that ran to its end | The chain has no end and ignores SIGTERM. |
| Small scenarios | They only log a missed time limit | Unchanged. They never enforced one, and would otherwise measure the machine's speed. The full size does. |
| Skipped Go, Node and Python tests | They need a cluster and their tools | Unchanged. `ClientChecksTest` always supplies the cluster, and with `CI=true` absent tools fail it. |
| `RoutingTest` | 80 ms instead of 50 until a silent primary is left | Unchanged. The test is exact in both directions, and follows the documented ping timeout, which [rose to 40 ms on purpose](../experiments/failover-stages.md). |
| `BlockingCallbackTest`, burst | Each stall doubled the limit of 150 threads, so three stalls made the check void | 150. The pool adds only one thread per 100 ms without progress. |
| The management module's `PlacementTest` | At least 2 GiB per node instead of 3 | Unchanged, because the former check was wrong: two of its eight seeds have only 35 GiB for 12 nodes. The check of the weights replaces it. |
| `MonitoringTest` | It ignored every series with an `operation` label | It ignores only the two metrics that name up to 20 namespaces, with exactly their labels. `RequestMetricsTest` checks that limit. |
| `DataDirectoryFuzzer` | It no longer wrote the manifest of releases before 0.5.0 | Each input runs with both formats. |
| `SharedReadTest` | `deposedPrimaryAnswersNoGet` detects a missing increment of the version only with some seeds | Unchanged. With the increment deleted it fails with 3 of 6 seeds, and `viewChangeOnTheBackupsEndsTheConfirmationByLinkRounds` with 6 of 6. |
| `MemoryPressureTest`, nodes that 0.2.0 filled | 600 further writes forced a checkpoint after a fill with ephemeral keys | They are gone. That fill compacts its history after every 2,000 keys instead, as 0.2.0 did beyond a twelfth of its heap. With no compaction it still fails, but no release wrote such a log. |
| The benchmark's watcher during a deploy | It had 90 s instead of 30 to catch up | 30 s. A late watch fails the step. The former record of a missed event was wrong, because a late watch has skipped none. |

## Scripts that no longer check anything

Independent testers' scripts for these bugs stop in their set-up, which later releases refuse. The tests below run in the simulator.

| Bug | Tests |
|---|---|
| The level rose while the last outdated node was paused, so a downgrade failed | New: `UpgradeTest.downgradeIsARestartAfterTheLastOutdatedNodeWasPausedBeyondTheReplacementTimeout` |
| A second holder of a lock after a restore beside an outdated node | `LockWaitUpgradeTest.replacementsAreRefusedUntilTheLastNodeIsUpgraded` and `restoreIsRefusedWhileABrokenLinkKeepsTheNewGroupBelowItsLevel` |
| A second holder after a restore, forced recovery or deletion | `LockReplacementTest.restoreWaitsForALockThatWasTakenAfterTheBackup`, `forcedRecoveryWaitsForAFirstLockThatTheSurvivorHasMissed` and `sealedDeletionWithALongerTtlNeedsAStatementAndLeavesTheWaitToTheNextGroup` |
| A namespace without a survivor could not be deleted and restored | `NamespaceDeletionTest.groupWithoutASurvivorIsDeletedOnceItsGrantsHaveExpired`; `LockReplacementTest.sealOfASuccessorExemptsItsOwnBackupButNotThatOfTheLostGroup` also restores under its name |

## Timing

A watchdog has 15% of the TTL to end a process tree. At a TTL of 3 s, a stall of 450 ms therefore failed a correct system. [Longer TTLs had been undone](races-in-process-tests.md), because a deadline that is 1 s late would then pass.
Two new tests check the parts of that margin in a way that no stall can fail:

- `WatchdogDeadlineTest` records the deadlines that `elect` and `shards join` send. None may be further away than 85% of the TTL, and a stall only makes it nearer.
- `WatchdogTest` requires one kill within 450 ms of its deadline. A delay in the script is in every sample. A delay that occurs only now and then is detected only above 2.25 s, by the tests below.

| Test | Change | Tolerated stall |
|---|---|---|
| `ElectTest`, paused or partitioned leader and killed reaper; `ShardsTest`, partitioned worker | A TTL of 15 s instead of 3 | 2.25 s |
| `ElectTest`, killed leader | A TTL of 60 s. The tree must end within 10 s while the grant lasts, so the watchdog's deadline can no longer pass the test. | 10 s |
| `ExampleWorkersTest` | A TTL of 12 s instead of 3 | 1.8 s |
| `ViewstampClusterTest` | A TTL of 6 s instead of 2. The simulator's tests cover sessions of 2 s. | 3.4 s |
| `PlantedDefectTest`, deadline | A TTL of 21 s instead of 9. The clients' own runs keep 9 s. | 2.4 s |
| Python's release timeout | 24 releases of 0.25 s within 5 s each, instead of 6 of 1 s within 4 s | 4.7 s |
| The conformance suite | At most 16 cases run at once. | |
| The system tests' `SickNodeTest` | None; [the product was at fault](own-pauses-hide-a-failure.md). | |
