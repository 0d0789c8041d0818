# A namespace whose members were all gone could not be deleted

**Found by** an independent tester (a model), who followed the runbook: remove the absent members, delete the namespace, and restore it. The
deletion timed out and named no remedy, also after `node remove --lost`.

**Cause.** Only the group's other replicas stored that a member was lost, and none was left.

**Fix.** The deletion fails at once and names `namespace force-recover`, after which it succeeds. The runbook has that step.

**Failed attempt.** The gossip entry of a removal recorded `--lost`, and the deletion trusted it. That [gave two leaders](deletion-trusts-ended-declaration.md).

**Rejected.** Counting every removed member as lost: `node remove` also accepts a node that is merely cut off, so the group could still serve
beside its successor.

**Refuted lead:** too few nodes remain for that forced recovery. Both commands then fail definitely and take no later effect, and they succeed once a node is added
(`NamespaceDeletionTest.deletionWithoutNodesForItsForcedRecoveryChangesNothingUntilANodeIsAdded`).

**Test.** `NamespaceDeletionTest.namespaceWithoutMembersIsDeletedAfterAForcedRecovery`.
