# Forced recovery dropped the last write of a survivor that had missed an epoch

**Found by** an independent tester (a model). A primary acknowledged a put, and was killed. Its group grew to five members, and the other four lost their disks.
The old primary restarted, and learned the new epoch from gossip. `force-recover` then restored the earlier value.

**Cause.** The commit number is stored only with the next write, so after a restart the last executed entries count as uncommitted. Entering an epoch
discarded all uncommitted entries, before anything had been fetched to replace them.

**Fix.** The replica keeps the uncommitted entries below the epoch's start op-number. The protocol never executes or selects them: it takes no part in a view
without the start, its log is shorter than any that has the start, and the transfer replaces them.

They may also be those of a deposed primary. So the replica reports `lacks_epoch_start`, and `SurvivingLogs` then compares digests instead of positions.

**Rejected.** Storing the commit number on a timer costs syncs, and only shortens the interval.

**Test.** `MissedEpochSurvivorTest.survivorKeepsItsLastExecutedWrite` failed without the fix, and `longerLogOfADeposedPrimaryLosesToAnExecutedWrite` without the new field.

**Cost.** A new optional field between nodes. A catalog primary of an earlier release ignores it, and could prefer a deposed primary's longer log. So such a survivor with uncommitted entries
refuses its export until that primary is upgraded. The test `survivorRefusesTheForcedRecoveryOfAnOutdatedCatalog` failed without the refusal.
