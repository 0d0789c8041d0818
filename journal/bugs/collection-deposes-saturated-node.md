# A full collection on a saturated node moved all its primaries

**Found by** the full-size `scenario overload`: 31 groups changed their view, and goodput was 78% of its peak.

**Cause.** The first guess was the balancer, but the scenario pauses it. In two traced runs, 19 and 31 groups changed their view. In the run with a log of the collector, both backups' probes timed out four times,
each time during a full collection of 224-312 ms on that node. Probes tolerate twice the recent delays, and these were 35 ms.

The nodes have one core and 512 MiB, of which about 260 are live, and promote 35 MB a second. Each mixed collection takes about five regions, and late in a cycle reclaims less than it promotes.
No marking starts before the cycle ends, so the heap fills about twice a minute.

**Fix.** A node that has reported saturation in the last 3 s has the whole failure timeout of 400 ms to answer a probe. Its load would saturate its successor too, so a view change gains little there.

**What did not help.** `G1HeapWastePercent=12` should end each cycle before its unprofitable part. The cycles were three times as frequent, and the three nodes still had nine full collections, of 155-194 ms. It was not kept.

**Cost.** A saturated primary that is paused or cut off is replaced after about 450 ms instead of 100. A killed one is noticed at once, as before, and a starved one reports itself.

**Test.** `DetectionTest.isolatedPauseOfASaturatedPrimaryCausesNoViewChange`, and `saturatedPrimaryThatStopsIsReplacedBeforeAGrantEnds` for the cost. [The scenario's runs](overload-goodput.md).
