# One crash stops a group whose other backup lacks memory

**Found by** an independent tester (a model), in [the fix of unfiltered view changes](view-change-bypasses-memory-limit.md). A full node with a heap of 128 MiB missed joins of 28 MiB. After one of its two larger peers was killed, the group formed no view. `status` named the cause and the remedies.

**Cause.** A member must have the committed entries to enter a view, and refuses those that it could not load. Before that fix, a view change delivered up to 256 KiB of entries regardless of their effect, and this case served.

**Why it is open.** Accepting such entries when the quorum needs them is the earlier behaviour, which gave a node state of twice its heap. That endangers all namespaces of the node, also after a restart, whereas this outage ends when the absent member returns. A bounded exception was not attempted.

**Tests.** `MemoryPressureTest.groupServesAfterACrashWhileABackupLacksMemory` is an expected failure; `groupThatWaitsForABackupWithoutMemoryServesOnceItsPrimaryReturns` checks the remedy.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
