# Serial callbacks overlap (open)

**Found by** a checked load of an independent tester (a model): one overlap in 27,020 grants. 0.2.0 does not have it.

**Cause,** unconfirmed. `ShardHolder.checkReleaseTimeout` takes a pause of the process for a hung callback, and runs the queued ones beside it.

**Fix and test.** None yet. To try: restart that timeout when its alarm fires late. The bypass stays, because without it shards move before their callback.
