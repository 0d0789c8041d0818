# The catalog waited for `confirm-restart` although all nodes ran

**Found by** a simulator seed, and narrowed by the [adoption of frozen nodes](../decisions/restart-confirmation.md#no-member-has-frozen-nodes).

**Symptom.** While the catalog was unconfirmed, each member lost its disk in turn. Afterwards no member had frozen nodes, so no replies could confirm it.

**Cause.** An empty node recovered its replica, and polled for the frozen nodes, independently. The state could thus pass to it without them.

**Fix.** A node creates its first replica of the catalog, as a member or a learner, only after a majority of the members has answered a poll (`GroupSuspensions.scheduleReplicaStart`). The rules of confirmation are unchanged.

**Test.** `ForcedRecoveryTest.catalogServesOnceAllNodesRunAlthoughNoWipedMemberHasAdoptedFrozenNodes`.

**Cost.** One call before that replica starts.

**Open.** A stored replica that is provably old or damaged recovers before the control plane starts, so the wait remains if two members in turn restart from such disks with stalled control loops
(`catalogServesOnceAllNodesRunAlthoughNoRolledBackMemberHasAdoptedFrozenNodes`). Holding that recovery until a poll was rejected: in exactly those executions the losses would then overlap, and the catalog's data would be lost instead of waiting for one command.
An empty node has no such choice, since it learns of the group through the control plane anyway.
