# Open bugs of the planner, of overload and of the operator's tools

**Found by** independent testers on node processes, most of them in 0.4.0, and two by a review. **Open.** No fix has been tried: most wait for a new design of the planner and of overload control.
The [known issues](../../docs/reference/known-issues.md) have the triggers and effects.

Each test asserts the correct behaviour, is marked as expected to fail, and passed when its trigger was left out.

| Bug | Cause | Test |
|---|---|---|
| After a trial import, `import --keep-leases` still refuses leases | [The name inherits the trial's wait.](import-after-trial-refuses-leases.md) | `ImportTest.importWithKeptLeasesGrantsLeasesAfterATrial` |
| The balancer can undo `namespace move _catalog` | [The command records no chosen nodes.](balancer-undoes-catalog-move.md) | `MoveCommandTest.moveOfTheCatalogRecordsItsNodes` |
| The replicas of a running import are not repaired | [A pending group has no descriptor.](import-replicas-are-not-repaired.md) | `PendingGroupRepairTest.importSurvivesTwoDiskReplacementsInTurn` |
| An interrupted `namespace move` drops the chosen nodes | [The command makes three calls.](interrupted-move-drops-chosen-nodes.md) | `MoveCommandTest.terminatedMoveLeavesTheOldOrTheNewChosenNodes` |

## Bugs that no longer show

| Bug | Rerun of the tester's script |
|---|---|
| A broken successor with a lower maximum left shards unowned | 0 of 24 shards, against 20. `WarmHandoffTest.brokenSuccessorWithALowerMaximumLeavesNoShardUnowned` covers it. |
| A failover expired Go, Python and Node sessions with a TTL of 500 ms | 0 of 128 sessions, against 9. These clients now repeat a late renewal on a second member. |
