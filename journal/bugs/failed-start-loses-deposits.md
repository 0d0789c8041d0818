# A failed start made a witness forget other nodes' shutdowns

**Found by** an independent tester (a model), by reading. It was reproduced in the simulator.

**How it showed.** The nodes stopped in turn, and the last one started on a full disk. Once it ran, the node that it had witnessed needed recovery, so
the two did not serve. No data was at risk, because a forgotten deposit confirms nothing.

**Cause.** The node deleted the stored deposits before it opened its storage, and each attempt began with what was left. A stop on a full disk lost them
too, because they were stored after the shutdown record.

**Fix.** They are taken after the storage has opened, and stored before the shutdown record.

**Test.** `SequentialStopTest.depositsOutlastAFailedStartOfTheWitness`, which failed before. The order at a stop has no test.

**Cost.** None.
