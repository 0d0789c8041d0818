# Three loosened checks hid slow reactions of a full node

**Found by** a review of the tests that had changed with the [logged allocations](../decisions/memory-allocations.md).

| Check | Cause | Fix |
|---|---|---|
| `MemoryBudgetTest`: the history right after a burst | The compactor ran at ticks, or after 2 MiB, behind a backlog of up to 8 MiB. | It runs after an eighth of the history's limit, and the backlog follows the members' room. |
| The same for the log | The need for a checkpoint was noticed after up to 100 ms, and a busy group postponed it by 150 ms more. | Both happen as soon as the logs pass their threshold. |
| `StalledCheckpointTest`: the primaries of idle groups | They left a node that cannot free its log only at their next write. That write waited, and could end with an unknown outcome. | After 10 s, each loop transfers one primary per tick. |

All three have their former assertions again. With a backlog of a quarter of the room, the history's bound failed on 4 of 60 seeds; with a 16th, on none of 80.
The log's bound failed on 11 of 80 seeds before the last fix, and on 1 of 80 until [checkpoints began earlier](full-node-checkpoints-late.md).

**Cost.** More compactions and checkpoints on a nearly full node.

The bound on the WAL in `SetAsideReplicaTest` stays as it is. Its former version sampled one random point of a sawtooth, and the present one also bounds 25 points.
