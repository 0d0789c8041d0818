# The history of a deletion blocks a forced recovery

**Found by** an independent tester (a model), on real processes.

**Symptom.** With heaps of 256 MiB, 80 of a namespace's 95 MB were deleted, and two of its three members were killed 2 s later. `namespace force-recover` failed with
`QUOTA_EXCEEDED`, because it required 97 MB for 15 MB of keys.

**Cause.** `MemoryLedger.reserveCopy` reserves the size of the survivor's snapshot, which includes the history. An unavailable group [cannot compact it](deleted-keys-block-puts.md).

**Open.** The error names a larger heap as the remedy, which was not run for this case. A copy without the history was not tried.

**Tests.** `MemoryPressureTest.historyOfADeletionDoesNotBlockAForcedRecovery` is expected to fail. `forcedRecoverySucceedsAfterTheCompactionOfADeletion` differs only in a later outage, and passes.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
