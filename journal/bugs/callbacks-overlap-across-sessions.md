# Callbacks of one listener overlapped across sessions

**Found by** an independent tester (a model), on real processes.

| Client | Trigger | Cause | Fix |
|---|---|---|---|
| Python | A session was revoked during a slow `on_released`. The same listener joined again under a name with the new session id, and got `on_acquired` for that shard at once. | Only the worker name identified a worker. | The listener does too, as in Java. |
| Java | A serial `onReleased` hung, the worker joined in a new session, and a successor replaced it. `onReplaced` ran beside the hung callback. | It waited only for the grants of its own membership. | It waits for all grants of its serial queue. |

**Tests.** `test_callbacks_of_one_listener_alternate_across_worker_names` and `BlockingCallbackTest.onReplacedWaitsForAHungSerialCallbackOfAnEarlierSession`.
