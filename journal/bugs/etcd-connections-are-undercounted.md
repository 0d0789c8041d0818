# Connections of the etcd API are undercounted

**Found by:** A developer (a model), with a new case of the heap test.

**Symptom.** 1,500 idle etcd connections took about 8 KB each, and `memory_bytes` counted 4 KiB.

**Cause.** The estimate had been measured for native connections.

**Fix.** Every connection counts as 9 KiB.

**Test.** `NodeHeapTest.accountsForEtcdConnections`.

**Cost.** A native connection counts more than twice its size.
