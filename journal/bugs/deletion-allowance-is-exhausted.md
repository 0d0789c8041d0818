# Deletions that free nothing block the one that would free the disk

**Found by** a developer (a model), as a limit of [an earlier fix](overcommitted-node-blocks-deletions.md).

**Symptom.** While no checkpoint fitted on the disks, 5,000 deletions of an absent key made an operator's deletion of all keys time out.

**Cause.** All deletions, client registrations and writes of nodes shared one allowance of 256 KiB.

**Fix.** Each `DeletionStep` has its own: registrations, writes of nodes, unconditional deletions of at least 16 KiB, and other deletions.

**Open.** Every allowance is finite, because nothing frees the log meanwhile. After about 680 registrations a new client cannot delete keys.

**Test.** `MemoryPressureTest.deletionFreesAnOvercommittedGroupAfterManyDeletionsOfAbsentKeys` failed without the fix. `...AfterManyRegistrations` is expected to fail.

**Cost.** Up to 768 KiB more log.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
