# Timed-out Python calls stayed in memory during an outage

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** With no member reachable and 10 MB of puts pending, the process grew to 713 MiB in 40 s. It now stays at 64 MiB.

**Cause.** A failed call left the queue of unsent calls only when a member was usable, or no call was pending.

**Fix.** That queue is rebuilt when most of its entries have been removed.

**Cost.** None.

**Test.** `test_memory.py::test_queue_drops_removed_calls_although_it_never_sends`.
