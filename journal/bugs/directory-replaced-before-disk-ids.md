# A directory that was replaced under 0.3.0 took its name back

**Found by** the author of the disk ids, who stated it as a limit. It was then reproduced with real nodes.

**Symptom.** Under 0.3.0, an empty node replaced n3 at another address. The cluster was upgraded to 0.4.0. While the successor was down, the obsolete directory was started with 0.4.0. It took the name, and the successor then exited as superseded.

**Cause.** The directory drew a new id, which no record lists, and so looked like a further replacement.

**Fix.** A directory that has been in a cluster, and has stored no disk entry for its own name, last ran before disk ids existed. If the cluster has a disk for that name at another address, that disk is the later one.
The directory records itself as superseded, and its process exits. It publishes no entry before it has joined, so a restart does not erase the evidence. Deleting `disk-id` still brings it back.

With real nodes, the obsolete directory now exits at both of two starts and the successor returns, whether it was replaced under 0.3.0 or 0.4.0.

**Test.** `NameConflictTest.directoryThatWasReplacedBeforeDiskIdsDoesNotTakeItsNameBack`.

**Limits.** If the obsolete directory is upgraded first, while its successor is down and still has 0.3.0, no stored fact orders the two. The successor then exits, and keeps its data.
A crash between storing the holder's entry and storing the supersession gives the earlier behaviour.

**Second reader** (a model). One fact does order them: the cluster's member entry has the successor's address. The obsolete process replaces that entry as it starts, so it would have to publish nothing until it has joined, and record
a supersession by a disk without an id. That was not built: no answer is wrong and no data is lost. `NameConflictTest.successorOfTheEarlierReleaseKeepsItsNameAgainstAnUpgradedPredecessor` is expected to fail.
