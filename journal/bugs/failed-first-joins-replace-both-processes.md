# After failed first joins, two processes replace each other

**Found by** an independent tester (a model).

**Symptom.** The first joins of process A fail: two concurrent ones in different namespaces are refused, or one finds its session ended. Process B joins both sets
with the same instance id. A then joins them again, and each process is replaced in one set. No shard has two owners. The first case also occurs if B, with the
client of 0.2.0, was a member before.

**Cause.** The client kept a failed join's start time for its own set, but sent a new first join to the other set. The first case came from the fix for
[a refused concurrent join](refused-concurrent-join-displaces-successor.md).

**Fix.** All joins of a client with one instance id share one `ProcessStart`, with one time, and one incarnation per namespace. If every join so far was refused, the next one is
the first, in any namespace. A new `ProcessStart` begins only with a new set after an orderly leave, and never in a client that was replaced.
From feature level 3, a first join also raises its time above those of its instance id in all sets of the namespace, as it does its incarnation.

**Tests.** These failed without the fix: in `TakeoverAcrossNamespacesTest`, `oneProcessWinsAfterRefusedConcurrentJoins`, `oneProcessWinsAfterAFirstJoinWithAnEndedSession` and
`successorWinsAfterRefusedConcurrentJoinsAtLevelTwo`; `ShardContinuityTest.firstJoinOfANewSetOutranksAPredecessorWhoseClockIsAhead`. The tester's three scripts pass.
Its random joins on real nodes gave a violation in 1 of 198 cases with the earlier client, and in 0 of 306 now.

**Cost.** One more look-up per set in a first join.

**A remaining lead,** [reproduced later](pending-first-join-displaces-successor.md): a first join that is delayed for over 2 s still displaces the holder when it arrives. If a successor has meanwhile replaced
that process in another namespace, both stop.
