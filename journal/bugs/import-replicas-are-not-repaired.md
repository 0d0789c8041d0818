# The replicas of a running import are not repaired

**Found by** an independent tester, on node processes.

**Symptom.** During `import --follow`, two nodes got empty disks in turn, and all nodes were ready after each. The cut-over then waited for its whole timeout, and exited with 4.
etcd kept its data. A second tester found that one empty disk and a later power loss of another member sufficed, that `node drain` of a member timed out, and that `status` omitted the group.

**Cause.** A pending group had no descriptor until `NamespaceLifecycle.commitActive`, and `ReplicaSupervisor` starts a recovery only from a descriptor. A restore uses the same kind of group.

**Fix.** The group has [a descriptor under a reserved name](../decisions/pending-descriptors.md) from its start.

**Cost.** A node is not ready while its replica of such a group recovers, and a drain is refused if no other node can take that replica. While a node runs 0.4.0, a restore's group has no descriptor.

**Tests.** `PendingGroupRepairTest`, `GossipTest.commitOfAPendingGroupMergesWithItsLaterEpoch`.
