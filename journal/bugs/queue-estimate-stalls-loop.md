# The cost estimate of queue reads stalls the event loop

**Found by** a review of the fix for [contended locks](contended-lock-counts-as-large-write.md), which caused it, so no release has it. A developer (a model) measured it in a unit test; it was not run on real processes.

**Symptom.** A range had 16,000 ephemeral keys of 1 KB, and one persistent key after them. The admission of one transaction with 120 queue reads of that range took 2.8 s, although their branch did not run.

**Cause.** `QueueIndex.findSizes` tried to index the range for each read, and scanned it up to the persistent key. An estimate has no `WorkBudget`.

**Fix.** Estimates scan one range between two executed queue reads. The same admission takes 20 ms, and below 1 ms when repeated.

**Cost.** After a checkpoint is loaded, the first acquisition of a long queue can be estimated by the namespace's largest record, until a read of any queue has executed.

**Test.** `WriteCostTest.estimatesScanOneUnindexedQueuePerExecutedQueueRead`, which fails without the fix.
