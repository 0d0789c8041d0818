# A second join hid the loss of a leaving membership

**Found by** two independent testers, with Java workers behind a proxy.

**Symptom.** A worker called `leaveAsync()` or `closeAsync()`, joined again in that session, and was cut off, revoked or evicted. `onReleased` ran at the leave timeout, 10 to 17 s after another worker's `onAcquired`.
Without a fault, the leave missed its release requests and lasted until its timeout.

**Cause.** The new membership replaced the leaving one in the map that routed both grants and losses. That was safe until a leave began to keep its shards for its successors.

**Fix.** The session [expires its grants directly](../decisions/release-at-deadline.md). The map keeps a membership until it has left. This costs one set entry per grant.

**Tests.** The `leavingMembership...` tests of `ShardRejoinTest`.
