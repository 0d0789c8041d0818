# Small cached results exhaust the heap of a full node

**Found by** an independent tester (a model), on real processes. No release had it: it came with the fix in [full-node-refuses-release.md](full-node-refuses-release.md).

**Symptom.** On full nodes with 256 MiB, 60 clients sent batches of transactions to 12 namespaces, each an overwrite and a read of 7 KB. None was refused, and a node exited with `OutOfMemoryError`.

**Cause.** A result up to 8 KiB was admitted however far a member was beyond its reserve, and the client table's limit is per namespace. A transaction also kept any number of `keys_only` reads.

**Fix.** Small results are admitted only while every member is within 1 MiB beyond its reserve. After that they are treated as large ones: a transaction fails only if a branch with a read runs.
Counts stay, and so does the `keys_only` read of a key that the transaction deletes, which an etcd release needs. The `keys_only` reads of a branch may total 8 KiB.

**Cost.** Beyond that margin, a failed compare-and-set that returns the current value, and a put with `return_previous`, end with `QUOTA_EXCEEDED`.
The results of counts and of conflicting releases were [bounded later](surplus-results-exhaust-heap.md).

**Tests.** `WriteAdmissionTest.smallResultsAreRefusedFarBeyondTheReserve` and `manyReadsOfALongKeyNeedTheReserve`, which fail without the fix.
