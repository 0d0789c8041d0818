# The successor of a removed node stayed removed if its clock was behind

**Found by** an independent tester (a model). It received no replicas, so a later failure was not repaired.

**Cause.** The node compared its start time with the wall clock of the node that had stored the removal.

**Fix.** The removal names the process that it applies to, and any other process that started empty is active. A removal by an
earlier release still uses the clock.

**Tests.** `ObsoleteStateTest.emptySuccessorOfARemovedNodeIsActiveWhateverItsClock`.
