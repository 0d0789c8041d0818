# A backup of 2 s fails under writes on nodes that are not full

**Found by** an independent tester (a model), after [lists had lost their protection below 90%](list-delays-writes-on-node-with-free-memory.md).

**Symptom.** Under 20 MB/s of overwrites, 12 of 12 backups ended as compacted at 70% and 86% of `memory_bytes`.

**Cause.** Nothing slowed the writes, and `history_bytes` held less than a second of them.

**Fix.** Below 90%, a list that needs seven eighths of the history limit is protected for 4 s, in which clients may write the limit again, plus up to 8 MiB.
That is several MB/s, and no write waits for the end of the list. In the tester's scripts 9 of 9 backups now succeed, and beside a slow list none of 1,386 large puts
fails, the slowest taking 0.5 s.

**Open.** A list that needs longer still fails, because failed writes of all clients would be worse.

**Test.** `MemoryPressureTest.shortListCompletesUnderLargeOverwritesIfNoMemberIsNearlyFull` failed without the fix.

**Cost.** Such a list can slow its namespace's writes for 4 s.
