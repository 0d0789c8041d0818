# `heap_bytes` omits the pool of unused chunks

**Found by:** `NodeHeapTest.accountsForTheLog`, which failed once on a busy machine.

**Symptom.** The live heap exceeded `heap_bytes` by 7.5 MB for over 20 s. In a repetition, an excess of 4.7 MB vanished at once after about 20 s.

**Cause.** A checkpoint moves the chunks of the log into `ChunkPool`, which discards them after 10 to 20 s. The plan limits the pool, but the status omitted it.

**Fix.** `heap_bytes` includes the pool. It still causes no delay, because it shrinks as the rest grows.

**Test.** `MemoryLedgerTest.heapBytesIncludeThePoolOfUnusedChunks`, `NodeHeapTest.accountsForTheLog`.

**Cost.** None.
