# Compressed and padded requests exhaust the heap

**Found by** an independent tester (a model), on real processes.

**Symptom.** 1,500 gzip puts, 26 watches with 1.2 MB of unknown fields, or 24 transactions of a million empty
comparisons each ended a node.

**Cause.** Requests were charged by their bytes on the wire. Two bytes can encode an object of 80.

**Fix.** Unknown fields are discarded. `MessageShape` counts the objects of a request before any is allocated; a count
that no valid request has is refused, and otherwise each object is charged 96 bytes, in `buffer_bytes` and in the limit
of open requests. The etcd API charges the decompressed size.

**Tests.** `RequestShapeTest`, and in `EtcdBudgetTest` the tests of compressed requests and of empty comparisons.

**Cost.** A transaction with more than about 20 operations now counts as a large request, which a node without buffers
refuses until it has some.
