# A pause of `shards join` moved a shard that its command still ran

**Found by.** An independent tester (a model).

**Symptom.** The JVM was paused just after a release request, for longer than the release timeout. It then resigned at once, while its command got a whole new timeout.

**Cause.** The client's timer and the watchdog's deadline started at different moments, and only a margin of 1 s ordered them.

**Fix.** `shards join` turns the client's timer off with `withForcedRelease(false)`. It resigns only after the command has answered, or its process tree has ended.

**Test.** `ShardCallbackTest.withoutForcedReleaseAShardMovesOnlyAfterItsCallback`, `JoinOptionsTest`.

**Cost.** One more option.
