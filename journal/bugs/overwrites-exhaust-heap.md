# Overwrites end half-full nodes

**Found by:** Independent testers (models).

**Symptom.** Overwrites of 190 values of 1 MiB ended nodes with 512 MiB. Five such values sufficed with 256 MiB and a restarting backup, and a slow
disk did the same.

**Cause.** The ledger omitted the records and history that only a running checkpoint keeps, the WAL's queue, and the copy of the log in a rewrite. The
log could take the whole limit, and each group could pass a closed window.

**Fix.** The ledger counts all of these as `heap_bytes` (`OpenSnapshots`), and a window assumes six copies of a byte. The log stops at 35% of the
heap. The allowance for small writes is per member and ends on an exhausted node. A transfer's pin ends with the transfer when memory is short.
`HeapCorrection` adds what two full collections measure beyond the estimates. Only state causes refusals now; all that the node frees by itself causes
delays.

**Failed attempt.** With 90 namespaces of one large value, the window then stayed closed: each kept its last revision, which was compacted only above 2 MiB.
That threshold now follows the group's history limit.

**Test.** `HeapAccountingTest.estimateCoversWhatOnlyASnapshotRetains`, `MemoryLedgerTest`, `RandomLoadTest`.

**Cost.** The window is a third as large. A node of 256 MiB that 0.2.0 had filled with values of 1 MiB took 2 such overwrites per second on a busy
machine.
