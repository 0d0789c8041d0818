# Repeated lists make puts time out on nodes that are not full

**Found by** an independent tester (a model). The [protection of short lists](backup-fails-under-writes.md) had caused it.

**Symptom.** At 85% of `memory_bytes`, 40 clients overwrote 7.4 MB/s while three repeated a list that always ended as compacted. Of 488 large puts, 7 timed out,
and puts of 100 bytes took up to 4.6 s. The error blamed `heap_bytes or log_bytes`.

**Cause.** Each list slowed the writes for 4 s, and the next one could do so 200 ms later. A write loses its queue position after 500 ms, so some never passed.

**Fix.** If a write has to be retried because of a list, no further list is protected for 30 s. Small writes have their own allowance, and the error names the list.
In one run of the tester's script none of 619 large puts failed, and small ones took at most 0.5 s. The 9 short backups of the earlier bug still succeeded.

**Test.** `MemoryPressureTest.repeatedListsDelayWritesOnlyOnceIfNoMemberIsNearlyFull` failed without the fix, and with one of its two seeds without only the allowance.

**Cost.** During those 30 s, even a short list or backup ends as compacted once the writes exceed `history_bytes`. One list can still slow large writes for 4 s.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
