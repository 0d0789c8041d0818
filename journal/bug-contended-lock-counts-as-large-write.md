# The acquisition of a contended lock counts as a large write (open)

**Found by** an independent tester (a model).

**Symptom.** Nodes were 94% full with values of 500 KB, and a list delayed large puts. The Go client's transaction on a lock with 300 waiters timed out, and 10 of
609 lease and lock calls of other etcd clients failed behind it. With 200 waiters, none of 468 failed.

**Cause.** `WriteCost` measures a range of up to 256 records. For a longer one it assumes the largest record of the namespace.

**No fix was tried.** An exact cost needs a scan of all waiters for every acquisition, and a lower guess would let results exceed the memory budget again.

**Test.** `WriteCostTest.acquisitionOfALockWith300WaitersIsASmallWrite` is expected to fail.
