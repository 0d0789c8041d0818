# A refused campaign resigned a shard whose grant was in flight

**Found by.** A model, as a lead from reading. It was reproduced with a scripted cluster, not with real processes.

**Symptom.** A member campaigns for the name of one of its set's shards, and the campaign is refused after an unknown outcome. The member gets `onAcquired` for a grant that its own resignation ends.

**Cause.** The client resigns such a campaign without a token. It skipped that resignation only for a grant that it had already received.

**Fix.** A shard's grant that arrives during the resignation waits until the candidacy has finished, and counts only if it is not older than the resignation.

**Test.** `ElectionNameTest.shardGrantDuringAResignationIsDeliveredOnlyIfItIsNotOlder`.

**Cost.** Such a grant is delayed until the resignation is acknowledged.
