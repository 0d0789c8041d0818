# A blocking Python call could swallow Ctrl-C

**Found by** an independent tester, who sent SIGINT to a program that called `get` in a loop.

**Symptom.** 32 of 3,000 signals only printed "Exception ignored", and the program went on.

**Cause.** The caller held the last reference to the call's task. So asyncio's weak reference callback ran on its thread, and CPython ignores an exception that a signal handler raises there.

**Fix.** The task drops that reference before it wakes the caller. None of 3,000 signals is ignored.

**Cost.** None.

**Test.** `test_call_runs_no_finalizer_on_the_calling_thread`.
