# An election named like a shard had several leaders

**Found by.** An independent tester (a model).

**Symptom.** Members of the set `billing` that campaigned in `billing/20270108` got `onAcquired(20270108)`. Giving that "shard" up
resigned the election while `isLeader()` stayed true, so three processes led at once.

**Cause.** A session has one stream of grants. The client passed each grant to the candidacy of that name and, by the name alone, to the membership too.

**Fix.** `Grant.kind` tells the two apart. It is no replicated state, so it needs no feature level. For nodes that do not send it, a grant that arrives
during a candidacy is withheld from the membership until the candidacy has ended, and counts only if it is not older than the resignation.
The reverse mistake is fixed too: a campaign for a real shard that was refused after an unknown outcome resigned that shard.
Refusing such names in the state machine was rejected, because it breaks programs that use them.

**Test.** `ElectionNameTest`.

**Cost.** Two bytes per grant. Clients of earlier releases keep the bug until they are upgraded.
