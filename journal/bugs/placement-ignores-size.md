# Restores, moves and forced recoveries misjudged their room

**Found by** an independent tester (a model). A restore chose half-full nodes while three were empty, and its remains refused
other writes for 60 s. A move without room hung and blocked a drain, unseen by `status`. Forced recovery failed at 37% of the
memory budget.

**Cause.** New groups were placed with size 0. The move command checked stored bytes and the planner heap bytes, and any target
suspended drains. The survivor held its replica, a private copy and the new replica.

**Fix.** A restore sends its size, and aborts its group after a failure. Moves and resizes check the size that the primary
reports. A target without room blocks no drain and is cancelled after 30 s, and `status` shows every unfinished move. The private
copy is freed page by page.

**Limit.** A restore reserves no room, so concurrent restores can choose the same nodes. The group of a killed `restore` still
lasts 60 s.

**Tests.** `PlacementCapacityTest`, `ObsoleteStateTest`, `BackupCommandsTest.failedRestoreFreesItsNameAtOnce`,
`ForcedRecoveryTest.survivorNeedsMemoryForOnlyTwoCopies`.
