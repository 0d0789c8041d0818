# The rollback of a large deletion exhausts the heap

**Found by:** An independent tester (a model).

**Symptom.** A transaction that deleted 250 MB and then failed ended all nodes.

**Cause.** The rollback restored copies of records that a running checkpoint still held. The chunk pool could also keep an eighth of the heap between
two updates of the ledger.

**Fix.** The rollback restores the referenced array, and the pool's limit applies to each released chunk.

**Test.** `HeapAccountingTest.rollbackDuringACheckpointCopiesNoDeletedRecord`.

**Cost.** None.
