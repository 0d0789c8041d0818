# An overcommitted node blocks the deletion that would free its disk

**Found by:** A reviewer (a model), by reading. The [limit on essential writes](essential-writes-exhaust-heap.md) had caused it.

**Symptom.** Three nodes with heaps of 256 MiB held 140 MiB of keys, and other files left 100 MiB of each disk free. After 18,800 ephemeral puts every
deletion timed out, until those files were removed. Without the puts, one deletion ended the shortage.

**Cause.** Only a checkpoint frees the log, only a deletion lets the checkpoint fit, and deletions waited for the log to be freed.

**Fix.** While a member is overcommitted and lacks disk space, each node's primaries admit another 256 KiB of deletions, client registrations and
writes of nodes, which delete namespaces. The budget of a key already includes the memory for its deletion. On real nodes, deleting the keys or the
namespace now ends the shortage, also with 1.3 million small keys.

**Test.** `MemoryPressureTest.deletionFreesAnOvercommittedGroupWhoseCheckpointDoesNotFitOnDisk`,
`MemoryLedgerTest.overcommittedNodeAdmitsLimitedDeletionsOnlyIfItLacksDiskSpace`.

**Cost.** That much more log. The allowance is finite, so other clients can use it up; it starts anew with another primary or a restart. If the log itself
fills the disks of a majority, no deletion can be stored, and the operator must free space. The group then served again within 6 s.
The allowance was [divided later](deletion-allowance-is-exhausted.md).
For disks that the log has filled, `FullDiskQuorumTest.deletionSucceedsAfterTheLogHasFilledTheDisks` is expected to fail, and `deletionSucceedsOnceTheFilledDisksHaveSpace` checks the remedy.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
