# Resizes of unlisted shard sets bypass the write admission

**Found by** an independent tester (a model), on real processes.

**Symptom.** On nearly full nodes, an operator resized sets whose workers had stopped to 65,536 shards. A majority exited with `OutOfMemoryError`, and again after restarts.
Resizes that were pipelined behind the first join of their set took `memory_bytes` to 536 of 139 MiB.

**Cause.** The estimate looked only at listed sets in the applied state, and charged nothing for the resize of any other. For the same reason a join was charged only for
the count that it named if the set was unlisted, and only for the former count behind an unapplied resize, although every shard reserves the member's value.

**Fix.** The estimate finds a set as the execution does. `WriteBacklog` records the largest count and value of each set's unapplied joins and resizes,
and a write is charged the larger of its growth with and without them. No execution changes.

**Cost.** A join or resize behind one that then fails may be overestimated.

**Tests.** The four of `ShardSetAdmissionTest`, which fail without the fix.
