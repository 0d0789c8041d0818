# Loads that all dropped to 0 unbalanced a set

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** 120 equal loads dropped to 0. 147 to 264 shards moved, and one of four workers ended with 108.

**Cause.** Each average follows its own worker's reports, so they reach 0 at different times. The planner divided the last remainders by a mean near 0, and kept those ratios.
The first worker to reach 0 also looked new, and was filled without the usual wait.

**Fix.** Once the mean has fallen by a tenth, the planner keeps its relative loads until the averages have forgotten the fall, and for as long as the mean is 0. Only new workers get shards meanwhile.
A worker counts as new only if it also has few shards.

**What failed.** At first each such period also restarted the time for which an imbalance had lasted. A second tester (a model) showed that a total which swings by 30% every 40 s then stopped all balancing.
That time now runs on, and the moves follow as soon as fresh loads confirm the imbalance. That alone left 2 of 8 periods unbalanced after 90 s, so a rise of the mean also ends the wait. With swings of 50%, one period is still at 1.17 after 90 s, against at most 1.11 without any of this; all are within 1.10 after 120 s.

**Rejected.** Equal loads for an idle set would undo the placement of a hot shard in each idle period.

**Cost.** A shift that lowers the total load is corrected up to 45 s later.

**Tests.** `LoadChangeTest.equalLoadsThatAllDropToZeroMoveNothing`, `newWorkerOfAnIdleSetGetsItsShare`, `shiftIsBalancedWhileTheTotalSwings` and `shiftIsBalancedAfterTheMeanHasFallen`.
