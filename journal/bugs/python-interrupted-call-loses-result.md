# An interrupted blocking call lost a watch event or a grant

**Found by** an independent tester (a model), in 0.4.0. The test for the fix found the lost grant.

**Symptom.** A reader limited `next(watch)` with SIGALRM, and 268 of 3,000 events were missing without an error. A `campaign` that was interrupted just after its wait kept a leadership that nobody knew of.

**Cause.** The event loop had taken the event, and the abandoned call dropped it. For grants, sessions and memberships, the code that discards a result covered only the wait, not the statements after it.

**Fix.** An event stays in a queue until the statement that returns it. CPython runs signal handlers at the start of a function, at a backward jump and after a call of C code, and none lies between that removal and the return.
Other results are wrapped on the event loop, and returned from inside the `try` block. Putting an event back was rejected: a second signal could interrupt that.

**Cost.** None.

**Limit.** A handler can still raise in the application's own statement, between the return of `next(watch)` and the assignment. A `for` loop has no such point.

**Tests.** `test_interruptions.py` raises an exception at each of those points in turn.
