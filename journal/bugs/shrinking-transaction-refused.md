# A full node refuses a transaction that shrinks large values

**Found by:** A reviewer (a model) of the fix for copied values.

**Symptom.** A nearly full node refused a transaction that replaced over 8 MiB, although it enlarged no key.

**Cause.** A put was charged with the size of the record that it replaced, because the history copied that record while a snapshot could retain the original.

**Fix.** A put that shortens a record by over 1 KiB moves it into the history as a deletion does, by reference if a snapshot has it. Its cost is then that of the
new record, which the size of a request bounds.

`keep_value` cannot get the same treatment. The snapshot format stores each past record whole, so a transaction of 128 such puts on values of 1 MiB adds 128 MiB
that every restart must load. A node without that room must refuse it; release 0.2.0 exited.

**Test.** `MemoryPressureTest.fullNodeAcceptsALargeTransactionThatEnlargesNoKey`, `HeapAccountingTest.shrinkingPutsDuringACheckpointCopyNoRecord`.

**Cost.** None was measured.
