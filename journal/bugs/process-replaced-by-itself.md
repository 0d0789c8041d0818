# A process whose first join was not answered was refused as its own predecessor

**Found by** a developer (a model), while refuting that a repeated first join can replace its successor (`ShardContinuityTest.repeatedFirstJoinDoesNotReplaceTheSuccessor`).

**Symptom.** In a test of the state machine, a successor with an older session than its predecessor's lost the result of its first join, and then its session. Its next join was refused,
so both processes were replaced.

**Cause.** The first join had raised its incarnation above its session's generation, which is what a process without a result sends next.

**Fix.** From feature level 3, a join with the start time of the worker's last process keeps that process's incarnation. There is no cost.

**Test.** `ShardContinuityTest.processWithAnOlderSessionReturnsAfterAnUnansweredFirstJoin` failed without the fix.

**With a clock that is behind** by more than the predecessor's age, the first join had raised the start time too, and the process was still refused. The worker now also keeps
the time that the first join sent, and recognizes its process by either. That costs one number per worker, also in a snapshot of level 3. Other sets do not know the raised time until
the process has rejoined this one. `processWhoseClockIsBehindReturnsAfterAnUnansweredFirstJoin` and `processThatIsOrderedByTimeKeepsItsRaisedStartTime` failed without this fix.
