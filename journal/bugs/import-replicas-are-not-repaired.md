# The replicas of a running import are not repaired

**Found by** an independent tester, on node processes. **Open;** no fix has been tried.

**Symptom.** During `import --follow`, two nodes got empty disks in turn, and all nodes were ready after each. The cut-over then waited for its whole timeout, and exited with 4.
etcd kept its data.

**Cause.** By reading: a pending group has no descriptor until `NamespaceLifecycle.commitActive`, and `ReplicaSupervisor` starts a recovery only from a descriptor. A restore uses the same kind of group.

**Test**, expected to fail: `PendingGroupRepairTest.importSurvivesTwoDiskReplacementsInTurn`.
