# One join replaced a set whose sessions had expired

**Found by.** An independent tester (a model).

**Symptom.** After an outage of all workers, a join with an earlier or mistyped count undid a resize and dropped pins and drains. Workers with the right count were refused.

**Cause.** Any set without members counted as idle, and another count replaced an idle set. In the first release that was the only way to change the count.

**Fix.** An earlier count is always accepted. Another count, or a campaign for a shard's name, replaces a set only if it is unlisted and has no resize, pin
or drain, which keeps programs of the first release working. An unlisted set that refuses other counts still accepts an operator's commands.

This changes how entries execute, so it introduces feature level 3. `LevelTwoCompatibilityTest` applies a random log of 60,000 steps at level 2, and compares
the checksum of its responses and snapshots with that of the jars of 0.2.0.

**Test.** `ShardContinuityTest.joinWithoutOtherMembersUndoesNoResize` and `neitherAJoinNorACampaignReplacesAnAbandonedSet`.

**Cost.** A group at level 3 cannot run on 0.2.0. The fix applies once all nodes are upgraded.
