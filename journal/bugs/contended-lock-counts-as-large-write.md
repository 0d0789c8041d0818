# The acquisition of a contended lock counts as a large write

**Found by** an independent tester (a model).

**Symptom.** Nodes were 94% full with values of 500 KB, and a list delayed large puts. The Go client's transaction on a lock with 300 waiters timed out, and 10 of
609 lease and lock calls of other etcd clients failed behind it. With 200 waiters, none of 468 failed.

**Cause.** `WriteCost` measures a range of up to 256 records. For a longer one it assumes the largest record of the namespace.

**Fix.** `QueueIndex` keeps a histogram of the record lengths of each long queue, and `WriteCost` takes its bound from that. It is still an upper bound, and needs no scan per acquisition.
In one run of the tester's script, none of 600 calls of other clients failed.

**Cost.** About 500 bytes per queue of at least 32 keys. A range that also has persistent keys, or those of a nested lock name, has no index and keeps the namespace's bound.

**Tests.** `WriteCostTest.acquisitionOfALockWith300WaitersIsASmallWrite` and `acquisitionCostsAsMuchAsTheLargestValueOfItsQueue`, which fail without the fix.
