# The history of a deletion blocks the puts of all namespaces

**Found by** an independent tester (a model).

**Symptom.** With heaps of 256 MiB and one idle watch, 100 MB were deleted and 80 MB written, in any namespace. Puts then timed out until 30 s after the deletion, at 44% of
`memory_bytes`. If the emptied namespace lost its majority, even overwrites in other namespaces timed out for as long as it was unavailable.

**Cause.** Deleted keys may exceed the history limit, because they take no new memory. New keys then used that memory a second time, until `heap_bytes` closed the window.
An unavailable group cannot compact at all.

**Fix.** The exemption ends once a member is short of heap. The excess history of a group that has been unavailable for 1 s counts as `memory_bytes`, so new keys that do not fit
are refused with `QUOTA_EXCEEDED` and overwrites continue.

**Test.** `MemoryPressureTest.historyOfADeletionWithAnIdleWatchDelaysNoNewKey` and `historyOfAnUnavailableNamespaceDelaysNoOverwriteInAnother` failed without the fix.
The tester's two scripts without a fault pass, and the third gets the refusal.

**Open.** Only a logged compaction frees history, so that refusal lasts until the namespace is available. `historyOfAnUnavailableNamespaceRefusesNoNewKeyInAnother` is expected to fail.

**Release 0.2.0** had no timeout in these scripts. With a heap of 210 MiB, which gives it a similar budget, it gave the same refusal.

**Cost.** A watch that has not received a large deletion when the heap runs short ends as compacted.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
