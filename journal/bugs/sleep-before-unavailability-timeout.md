# A group without a quorum could sleep through its timeout

**Symptom.** One simulator seed in several hundred failed `HostedGroup.verifySleep` with `needsCheckpoint=true`.

**Cause.** A replica that has had no quorum for 1 s releases the unused part of its allocation. One with a small history counted as idle during that second, so it kept the memory until its next event.
The simulator's extra tick released it, which made a checkpoint due. No answer or data was affected.

**Fix.** `StateResidency.isIdle` is false until the timeout has elapsed. The check of sleeping groups, which half of the simulator's processes run, is the test.

I first suspected the [short ticks](../experiments/request-path-conversion.md), which had just caused a failure with the same message. This condition is older.

Seed 770121464 of release 0.4.0 has this cause: its trace shows the account falling from 108,809 to 51,226 bytes in the extra tick, 1 s after the quorum was lost.
`MemoryPressureTest.namespaceWithoutAQuorumReleasesItsUnusedAllocationWithoutAnEvent` is a scripted test.
