# Elections, shard sets, watches and empty namespaces are undercounted

**Found by:** Independent testers (models).

**Symptom.** Nodes exited or stalled before any refusal: at 447,000 elections or 74,000 sets of one shard with 256 MiB, and with thousands of empty
namespaces.

**Cause.** The estimates had no term per set or replica, and omitted the timers of releasing shards and the objects of a snapshot's header. Nothing
compared them with a heap.

**Fix.** Two tests now measure the heap after a full collection, the first during a checkpoint, and `HeapSizes` follows them. The header is still
built in memory; its objects are part of the estimates.

**Test.** `HeapAccountingTest`, `NodeHeapTest`, `MemoryPressureTest.emptyNamespacesAreRefusedBeforeTheyFillTheHeap`.

**Cost.** An election or shard counts three times as much as before, and a waiting candidate about five times its real size.
