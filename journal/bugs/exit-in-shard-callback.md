# `System.exit` in a shard callback hung the process

**Found by** a developer (a model), who reproduced an earlier suspicion.

**Symptom.** Without forced release, a JVM whose shutdown hook closed the client never exited, and its session kept the shard.

**Cause.** `System.exit` waited for the hook, and the close waited for the callback without a timeout.

**Fix.** From the release timeout on, the client checks every second whether the callback's thread is in `Runtime.exit`. If so, the close of the client completes,
and a leave or the asynchronous close of a session fails with an unknown outcome. The shard is not resigned, because its work may run until the process ends.

**Cost.** The exit takes one release timeout, as with forced release, and the shard moves one TTL later. A callback that waits for another thread's
`System.exit` is an ordinary hung callback.

**Test.** `ExitInCallbackTest` failed without the fix.

**Replaced** by [a close that stops waiting for any hung callback](../decisions/shard-callbacks.md). The test is unchanged.
