# A successor's lower maximum left its predecessor's shards unowned

**Symptom.** A successor with the same instance id and a maximum of 4 joined, and all its preparations failed. 20 of its only predecessor's 24 shards had no owner.

**Cause.** The maximum belongs to the worker, and applies from the join. The planner unassigned the surplus, and asked for the release of every shard without an assignee.

**Fix.** A predecessor that is not leaving keeps a shard for which no worker has capacity. It is within the maximum of its own join. It is told that it was replaced once another worker has taken the last one.

**Rejected.** Applying the new maximum only after the takeover would assign the successor more shards than the state machine grants it.

**A false alarm that followed.** Simulator seed 41001925 ended with three of eight shards unowned. Its two workers had maxima of 2 and 1, and a predecessor without a maximum kept two more shards.
The check of convergence counted that predecessor as a worker with capacity. But a replaced process receives no shard, so the set was right. The check now excludes it as a receiver, and only in that role.
Letting it receive shards was rejected: its successor's maximum is the operator's latest intent, and each further shard would postpone its exit. `predecessorThatKeepsShardsReceivesNoneOfAFailedWorker` has the case.
