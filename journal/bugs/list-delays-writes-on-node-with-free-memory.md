# One list makes large writes fail on nodes that are 20% full

**Found by:** An independent tester (a model). The [protection of lists on full nodes](list-compacted-on-full-node.md) had caused it; no release had it.

**Symptom.** Three nodes with heaps of 1 GiB held 150 MB of keys. One etcd client listed them at 1 MB/s, while four others overwrote values of 500 KB.
In 110 s, 32 to 36 of about 510 puts failed after 7 s. Without the list, about 1,390 puts succeeded.

**Cause.** `ListingThrottle` slowed the writes for any list that needed half of the group's history limit, however empty the nodes were.

**Fix.** It does so only while a reachable member uses 90% of the limit of its memory or disk. Otherwise a list ends as compacted beyond `history_bytes`,
as in 0.2.0. The tester's script now completes 1,380 puts without a failure, the slowest in 0.3 s.

Ending the protection once a write has waited for a second or two was not tried: on a full node, a backup completes only because writes wait.

**Open.** On a nearly full node a list still delays writes, and large ones can time out. There is no memory for both, and a backup has priority.

**Test.** `MemoryPressureTest.slowListDelaysNoWriteUnlessAMemberIsNearlyFull` failed without the fix. `listCompletesUnderLargeOverwritesIfOnlyABackupIsFull`
checks that every member counts. `slowListOfAFullNodeDelaysNoWrite` is an expected failure.

**Cost.** Below 90%, a list or backup fails as compacted if more than `history_bytes` is written meanwhile. Just below, that is about 5% of the heap.
Another independent tester (a model) measured it: under 20 MB/s of overwrites, 12 of 12 backups failed at 70% and 86%, and none of 9 before the fix. Failed writes of all
clients were judged worse than a backup that reports its failure. `listCompletesUnderLargeOverwritesIfNoMemberIsNearlyFull` is expected to fail.
Short lists were [protected again later](backup-fails-under-writes.md).

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
