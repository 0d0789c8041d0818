# Ephemeral puts exhaust the heap of a node that cannot write a checkpoint

**Found by:** An independent tester (a model).

**Symptom.** One member was down, and the checkpoint of another stalled. Overwrites of ephemeral keys enlarged its log by 0.8 MB/s until it exited, and it exited
again at each restart.

**Cause.** Deletions, sessions, elections and ephemeral puts pass a closed window. Their allowance limited the rate, but not the total.

**Fix.** A node reports `is_overcommitted` at 6% of its heap beyond the total at which writes wait, or when its logs take 41%. These writes then wait too, unless
the node is a backup without which a majority commits.

**Test.** `MemoryPressureTest.memberWithAStalledCheckpointThatTheQuorumNeedsLimitsEphemeralPuts`.

**Cost.** Such a group serves only reads and renewals until the checkpoint ends.
