# A predecessor displaced its successor

**Found by.** An independent tester (a model).

**Symptom.** A stalled process took back its instance id after a restore, or while its successor restarted.

**Cause.** Incarnations were op-numbers, which start again in a restored group, where both were clamped. A join was compared only with a present member.

**Fix.** `Incarnations` never fall below the revision, and a sealed group reports a revision above them, so they grow across groups. A worker keeps the
incarnation of its last member. That would refuse a process whose own first join was never answered, so a first join now takes its session's
generation, which such a client sends. It needs feature level 3.

**Test.** `ShardContinuityTest.predecessorIsRefused*` and `processWhoseFirstJoinWasNotAnsweredReturns`. `ShardDeployTest` had expected the predecessor to return.

**Cost.** A backup has no workers. After a restore, a predecessor that joins first owns the shards until its successor joins.
