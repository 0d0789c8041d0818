# After a failed join, a predecessor displaced its successor

**Found by** an independent tester (a model), as a remainder of [an earlier bug](predecessor-wins-second-set.md).

**Symptom.** A process's join of a second set timed out or was refused. Its join of a third set then replaced its successor there, and both processes exited.

**Cause.** A join inherited its incarnation and start time from the latest membership, also if that one had failed. The leave that undoes a timed-out or cancelled join counted as orderly.

**Fix.** A join skips failed memberships, and inherits from the one before them. Undoing a join is no orderly leave. There is no cost.

**Tests.** `ShardOptionsTest.joinAfterFailedJoinsIsNotAFirstJoin` and `joinInAnotherNamespaceAfterAFailedJoinIsNotAFirstJoin` failed without the fix.
