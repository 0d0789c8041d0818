# Short Node callbacks cost all shards

**Found by** two independent testers (models), in 0.4.0.

**Symptom.** With 4,000 shards, a TTL of 4 s and an `onAcquired` of 2 ms, the worker lost all shards again and again. A `for await` over a watch's backlog ended a leadership in the same way.

**Cause.** All callbacks of one update, and all steps of such a loop, were microtasks, so no renewal was sent between them.

**Fix.** Both run for 5 ms per iteration of the event loop. Releases come first, and are not sliced after a loss; see [the decision](../decisions/release-start.md). The wait for a slice does not count towards the release timeout.

**Cost.** At most 256 callbacks start per iteration.

**Tests.** `time-slices.test.mjs`.
