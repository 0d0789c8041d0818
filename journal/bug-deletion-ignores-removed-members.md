# A namespace whose members were all gone could not be deleted

**Found by** an independent tester (a model), who followed the runbook: remove the absent members, delete the namespace, and restore it. The
deletion timed out and named no remedy, also after `node remove --lost`.

**Cause.** Only the group's other replicas stored that a member was lost, and none was left.

**Fix.** The gossip entry of a removal records `--lost`, and the member counts as lost until it is known to have started again. After a removal
without `--lost`, the deletion fails at once and names that command, as the runbook now does.

**Rejected.** Counting every removed member as lost: `node remove` also accepts a node that is merely cut off, so the group could still serve
beside its successor.

**Test.** `NamespaceDeletionTest.namespaceWithoutMembersIsDeletedOnceTheyAreDeclaredLost`.
