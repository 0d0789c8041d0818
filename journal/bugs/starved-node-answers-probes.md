# A node that reported its starvation became sick late

**Found by** `SickNodeTest.nodesWithBusyButPromptLoopsFindAStarvedNodeSick`, which failed for at least 6 of 60 seeds.

**Symptom.** A node ran for 2 ms in every 102. Its primaries moved at once, but after 3 s it still had no verdict, so its clients were not sent away.

**Cause.** Only late probes raised its score. A probe's delay is uniform within the node's pause, and a third of them were below the threshold, which lowered the score again.
One observer's first three probes, half a second apart, were all prompt, so it did not even begin to probe faster.

**Fix.** A probe counts as slow while its node reports that it is starved and still short of CPU time. The report of starvation alone is held for a second, which would turn each false one into a verdict and a probation.

**Test.** `SickNodeTest.starvedNodeIsSickAlthoughManyProbesArriveShortlyBeforeItRuns`. The original test now passes for those 60 seeds.
