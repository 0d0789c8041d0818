# An absent worker lost its pins and drain during a restart of all others

**Found by** a developer (a model), by reading `WorkerTable.endPhase`. It was reproduced on the state machine, not on node processes.

**Symptom.** A drained worker with a pinned shard was stopped. 15 minutes later all other workers restarted. When it returned, it got six shards and had no pin.

**Cause.** The record of an absent worker is checked every 15 minutes, and was removed if the set had no member at that moment. The documented time counts from the end of the set's last member or reservation.

**Fix.** From feature level 3 on, a record with a pin or drain stays while the set has a member, a reservation or a running retention timer, and is removed when that timer elapses.
The drain of an absent worker restarts the timer, so that it still lasts 15 minutes. `freeBudget`, the other early removal, already skips such records.

**Tests.** `ShardContinuityTest.pinAndDrainOfAnAbsentWorkerOutlastARestartOfAllOthers`, `setWithPinsAndDrainsIsDroppedAfterTheRetentionTime` and `drainInASetWithoutMembersLastsForTheRetentionTime`.

**Cost.** Such a set refuses another shard count for the whole 15 minutes. No format changes.
