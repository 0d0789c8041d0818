# The resumption of a long entry can be dropped

**Found by:** an independent tester (a model), by reading. It has not been seen in a run.

**Cause.** A service's deferred task was discarded while a `StateLoader` held the same service. If that task ended a time slice, the apply queue never resumed.

**Fix.** `HostedState` runs the task whenever the service is still the replica's, loaded or not.

**Test.** None: a replica would have to start recovering within one iteration of its event loop after a long entry, and no test has produced that.

**Cost.** None.
