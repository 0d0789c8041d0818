# One storage failure ended a node with OutOfMemoryError

**Found by** independent testers (models).

**How it showed.** With state in 55% of the heap, one failed sync, or a disk that was full for 3 s, ended the process.

**Cause.** Timers of up to 10 s kept the closed run reachable, and the node loaded the same state again after 100 ms.

**Fix.** `Loop.stop` detaches the tasks of all its timers, and `Node` drops its references to the instance and the storage when a run ends.
Clearing the table of groups would not suffice, because timers refer to single groups too.

**Test.** `ClosedRunTest` requires a replica of the failed run to be collected by the first attempt to reopen. It failed before.

**Cost.** One entry in a concurrent set per timer.
