# A join with an ended session consumed the client's first join

**Found by** an independent tester (a model).

**Symptom.** A standby's first join failed because its session had expired. It joined again with a new session, and was told that it had been replaced, although no later process existed.

**Cause.** The client sent the ended session's generation as its incarnation, which was lower than the predecessor's.

**Fix.** After such a failure the client sends `started_elsewhere`, so the times of the two processes' first joins decide.
Repeating the join as a first join was rejected by reading: a predecessor whose first join is delayed by a partition gets the same failure, and would replace its successor.

**Cost.** The result depends on the clocks instead of the sessions' order: a successor whose clock is behind by more than its predecessor's age is replaced.
Below feature level 3 the nodes ignore the times, and the sessions' order still decides.

**Test.** `ShardOptionsTest.repetitionOfAFirstJoinWhoseSessionHadEndedIsOrderedByItsTime` failed without the fix.

**Open below feature level 3.** Released nodes offer only a first join, which displaces anyone, and an incarnation, which the failed join did not obtain.
In `TakeoverAcrossNamespacesTest`, `successorWinsAfterAFirstJoinWithAnEndedSessionAtLevelTwo` and `predecessorDisplacesNobodyInAFurtherNamespaceAtLevelTwo` are expected to fail.
The same cases pass at level 3.
