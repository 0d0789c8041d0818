# Nodes that 0.2.0 has filled stop serving during their upgrade

**Found by:** An independent tester (a model). The fix for undercounted elections had caused it.

**Symptom.** Nodes with large shard sets were upgraded one at a time with the same heap, and overwrites timed out. It repeated with nodes that were only half
full of shards, and with nodes full of ephemeral keys.

**Cause.** The new estimates are up to three times those of 0.2.0: 182 MiB of shards became 558 MiB on a heap of 256 MiB. A node beyond 82% of its heap accepts no
entry that it has missed, so each upgraded node stayed behind.

**Fix.** `HeapDiscount` keeps the estimate of 0.2.0 for state from before feature level 3. From that level on the discount is part of the snapshot and only
shrinks. That estimate was too low, so the state has also become smaller: a snapshot's header holds elections and shard sets encoded, and sessions and elections
have no empty maps. The format is unchanged. With a running checkpoint, shards now measure 0.95 times their former estimate, and elections 0.89 times.

A download may now fill a node as far as a log may, since a group that has used its whole reserve could not otherwise repair a member.

**Test.** `MemoryPressureTest.nodesThatAnEarlierReleaseFilledAreUpgradedWithTheSameHeap`, `HeapAccountingTest.estimateOfEarlierRelease...` and
`stateFromAfterTheUpgradeCountsInFull`.

**Cost.** Small shard sets, members and releasing shards stay undercounted until the feature level is 3, and afterwards as far as they existed then; only the
correction after full collections notices that. A node that still runs 0.2.0 can exit during the upgrade, because its checkpoint of a full heap of shards does not fit.

**Runs.** Three processes of 256 MiB that 0.2.0 had filled were upgraded one at a time, all killed and restarted, and one was wiped, without a failed overwrite:
with 250,000 and 480,000 shards, 380,000 elections, 610,000 sessions, a million ephemeral keys, and keys of 500 KB. In the first run with ephemeral keys a node
exited as it restarted; see [downloads](downloads-behind-background-work.md).
