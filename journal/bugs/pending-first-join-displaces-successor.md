# The pending first join of a replaced process displaces its successor

**Found by** an independent tester (a model).

**Symptom.** A process's first join waits in a namespace without a majority. It joins a set in a second namespace, and a successor replaces it there.
After the outage, the successor's join arrives first, and the pending join displaces it. Both processes stop. No shard has two owners.

**Cause.** The client repeated the pending join unchanged, as a first join, although it knew of its replacement.

**Fix.** After a replacement, each further attempt has incarnation 1 and `started_elsewhere`, like a new join of that process.

**Tests.** `TakeoverAcrossNamespacesTest.pendingFirstJoinOfAReplacedProcessDisplacesNobody` failed without the fix, at feature levels 2 and 3. The tester's script passes.

**Still open.** An attempt that is sent before the process learns of its replacement displaces the successor. `pendingFirstJoinDisplacesNobodyBeforeTheReplacementIsDelivered` is an expected failure.
Ordering every delayed first join by its time was not built: a successor whose clock is behind would then lose where it now wins, and attempts in flight would remain.
