# A process whose first join was not answered was refused as its own predecessor

**Found by** a developer (a model), while refuting that a repeated first join can replace its successor (`ShardContinuityTest.repeatedFirstJoinDoesNotReplaceTheSuccessor`).

**Symptom.** In a test of the state machine, a successor with an older session than its predecessor's lost the result of its first join, and then its session. Its next join was refused,
so both processes were replaced.

**Cause.** The first join had raised its incarnation above its session's generation, which is what a process without a result sends next.

**Fix.** From feature level 3, a join with the start time of the worker's last process keeps that process's incarnation. There is no cost.

**Test.** `ShardContinuityTest.processWithAnOlderSessionReturnsAfterAnUnansweredFirstJoin` failed without the fix.

**Open.** If the successor's clock is also behind by more than its predecessor's age, the first join has raised its start time too, and it is still refused.
`processWhoseClockIsBehindReturnsAfterAnUnansweredFirstJoin` is expected to fail. A fix needs the first join's generation and time in the snapshot.
