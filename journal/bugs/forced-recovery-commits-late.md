# A forced recovery that committed late destroyed a serving group

**Found by** an independent tester (a model). The catalog lost its quorum with the replacement in its primary's log. The old
members returned and acknowledged writes. When the catalog returned, it committed the entry and deleted them.

**Cause.** The recovery checked the old group before the commit, but nothing kept that group from serving afterwards.

**Fix.** Before its last check, the recovery stores a fence on all reachable nodes: a gossip entry that names the old group and
its successor. The old group refuses clients until the successor is aborted, or the old group deleted. A restarted member [merges
gossip before it serves](replaced-majority-serves.md).

**Rejected.** A second check after the commit only moves the window: the catalog's primary can pause between any check and the
deletion.

**Tests.** `ForcedRecoveryTest.lateCommitOfAForcedRecoveryLosesNoWriteOfTheReturnedGroup`.

**Cost.** In this case the namespace waits for the catalog. Nodes of earlier releases pass the fence on, but ignore it.
