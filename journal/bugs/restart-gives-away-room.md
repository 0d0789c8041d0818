# A restart could leave no room for a namespace

**Found by** an independent tester as a lead, and in the list of known issues. Both cases were then shown in the simulator.

**Symptom.** After all nodes had restarted, one namespace stayed unloaded on every member.

**Causes.**

1. A restart reserved only the size of a checkpoint's file, and small keys take three times that. Another namespace that had loaded first grew into the difference.
2. The nodes stopped between a deletion and its checkpoint, after another namespace had taken the freed room. The replay passes through the sum of both states, which exceeded the limit of states.

**Fix.** Until its stored states are loaded, a node grants its own primaries only the room that three times their files and logs leave, or 1% of the heap. Further growth waits, and is not refused.
The [limit of states](../decisions/load-limits.md) applies only at the end of a load.

**Tests.** `FullNodeRestartTest.namespaceThatHasLoadedDoesNotTakeTheRoomOfAnother`, and `nodesRestartBetweenADeletionAndItsCheckpointAfterAnotherNamespaceHasTakenTheRoom`.

**Cost.** On a node that is more than about a quarter full, large growth can wait for the loads after a restart.

**Not covered** were shard sets, and primaries on other nodes. A [stored size](loading-backup-loses-its-room.md) has since replaced the estimate.
