# The next session's preparation delayed a release, and the last one's discard followed an acquisition

**Found by** two independent testers, with Java workers that join again.

**Symptom.** With one listener object, the new session's `onPrepare` ran while the closing session served the shard. After a cut, `onReleased` waited 15 s behind it while another worker owned the shard.
With a listener per join, `onDiscard` of an ended session ran after the next session's `onAcquired`, and dropped the state of 6 owned shards.

**Cause.** Only grants were ordered across a worker's sessions. Preparations entered their listener's queue at once.

**Fix.** Grants and preparations form [one sequence](../decisions/release-at-deadline.md) per worker and shard. A grant can now wait for an earlier session's preparation, for the rest of its timeout.

**Tests.** The `preparation...` and `grant...` tests of `ShardRejoinTest`.
