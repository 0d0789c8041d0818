# A progress request deadlocks an etcd Watch stream

**Found by** an independent tester (a model), on real processes.

**Symptom.** A stream with 200 watches of large values stopped after a progress request, and kept the node's buffers
full.

**Cause.** Watches beyond the requested revision held their events in the budget that the others needed to reach it.

**Fix.** When the budget refuses a watch, the stream drops all held events. Their watches read them from the history
after the progress response.

**Tests.** `EtcdBudgetTest.progressRequestDoesNotKeepTheBuffersThatItsWatchesNeed`.

**Cost.** Those events are read twice.
