# A refused join consumed the client's first join

**Found by** an independent tester (a model).

**Symptom.** A successor with an older session than its predecessor's was refused for its shard count. After a resize it joined again, and was told that it had been replaced.

**Cause.** The client records an incarnation and a start time before the result, in case the join is never answered. A definite refusal left them in place.

**Fix.** It removes both, unless the refusal reports a replacement or the session has ended. In a related case, a refused join in a new namespace let a replaced
client send a first join there; it now still ranks last. There is no cost.

**Tests.** `ShardOptionsTest.repetitionOfARefusedFirstJoinIsAFirstJoin` and `replacedClientDisplacesNobodyAfterARefusedJoinInAnotherNamespace` failed without the fix.
