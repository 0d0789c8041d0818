# Closing a Python client in a signal handler deadlocked

**Found by** an independent tester (a model). No release had the bug.

**Symptom.** A worker read keys in a loop, and its SIGTERM handler called `client.close()`. 3 of 60 processes hung, and none of 30 whose handler made no call. The client's thread was not blocked, so such a process
keeps its shards without serving them.

**Cause.** Python runs the handler on the interrupted thread, which could hold the lock that orders calls and the client's stop.

**Fix.** A caller holds no lock. It waits on a `SimpleQueue`, and the loop's thread wakes all remaining callers when it ends. A reentrant lock would not do: the loop and the release callbacks need that lock too.

**Test.** `test_call_may_be_interrupted_at_any_line_by_another_call` uses a trace function as the handler.
