# One deletion under overlapping watches ends a node

**Found by** an independent tester (a model), on real processes.

**Symptom.** The deletion of 1,000 keys under 5,000 watches with different ranges ended the node that had them.

**Cause.** Each group of watches built its own event for each change, five million in one step.

**Fix.** Groups share the event of a change. A revision with more than 131,072 events for all groups together reaches
them through the catch-up, which is sliced and waits for writable connections.

**Tests.** `OverlappingWatchTest`.

**Cost.** Such a revision is delivered later.
