# After failed first joins, two processes replace each other (open)

**Found by** an independent tester (a model).

**Symptom.** The first joins of process A fail: two concurrent ones in different namespaces are refused, or one finds its session ended. Process B joins both sets
with the same instance id. A then joins them again, and each process is replaced in one set. No shard has two owners. The first case also occurs if B, with the
client of 0.2.0, was a member before.

**Cause**, by reading. The client keeps the failed join's start time for its own set, but sends a new first join to the other set.

**Attempts.** The first case comes from the fix for [a refused concurrent join](bug-refused-concurrent-join-displaces-successor.md), which corrected
[another fix](bug-refused-join-consumes-first-join.md). It stays, because the bug that it fixed needs only one refusal. One start time per client and instance id
would probably cover all these cases; that was not tried.

**Tests.** In `TakeoverAcrossNamespacesTest`, `oneProcessWinsAfterRefusedConcurrentJoins` and `oneProcessWinsAfterAFirstJoinWithAnEndedSession` are expected to fail.
