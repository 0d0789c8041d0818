# After a failed deploy, a session expiry ended the surviving worker

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** Successors with their predecessors' instance ids failed their preparations and were stopped. At the predecessors' next session expiry, each was told that it was replaced and exited with 0. All 12 shards stayed unowned.

**Cause.** `Takeovers.tryReinstate` made the predecessor the worker's member again, but left the successor's identity, start time and incarnation in the worker. That was on purpose, so that "the order never goes back".

**Fix.** From feature level 5, a takeover saves all that orders the worker's process, and a reinstatement restores it. The worker is then as if the successor had never joined. That is safe, because the predecessor was never told,
and a successor that returns is still the later process. The clients need no change: they exit only when a node tells them to.

**Not chosen.** An exception for the reinstated process beside the successor's identity. It would need a second rule for workers of 0.3.0, which have no identity.

**Cost.** One saved record per running takeover. A takeover that has started below level 5 has none, and keeps the old behaviour.

**Test.** `TakeoversTest`.
