# A full node refuses etcd releases and conditional writes

**Found by** an independent tester (a model), on real processes.

**Symptom.** Once sessions and ephemeral keys had used up a member's reserve, Unlock, Resign and the deletion of a key such as `orders/1736417283` failed with
`database space exceeded`. So did any conditional deletion or compare-and-set with a read in one of its branches.

**Cause.** A result with values stays in the client table, so each read and each `return_previous` of a put needed one byte of the reserve. The guard of a release has a read.

**Fix.** A command that enlarges no key needs no reserve if its result is at most 8 KiB. If it may be larger, the primary logs the transaction with a failing read in place of each read
of values. It then succeeds unless a branch with such a read runs, and otherwise fails without effect, with `QUOTA_EXCEEDED`. No execution changes, so this works at every feature level.

**Rejected.** Admitting every result: clients with large values could then exhaust the heap.

**Cost.** Small results can exceed the reserve, within the client table's own limit, until their clients write again or have been idle for 30 s. That [exhausted the heap, and was bounded later](small-results-exhaust-heap.md).

**Tests.** `WriteAdmissionTest.smallResultsNeedNoReserve` and `largeReadIsRefusedOnlyIfItsBranchRuns`, which fail without the fix.
