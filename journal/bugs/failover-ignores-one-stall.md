# A view change did not skip a successor that had just stalled

**Found by** a review of [loosened tests](loosened-and-timing-dependent-tests.md).

**Symptom.** A node's event loop stalled for 900 ms. When the primary failed 2 s later, that node became its successor.

**Cause.** The health model bounds the effect of one stall on purpose, so that it causes no verdict. The choice of a successor had no other signal.

**Fix.** A node reports in its heartbeats, for 5 s, that a loop has stalled for 500 ms (`NodeConditions`). That makes it impaired, like a loading node, which moves nothing away from it.

**Test.** `PlacementTest.failoverSkipsASuccessorAfterOneStall`.

**Cost.** One field in heartbeats. A node of 0.4.0 ignores it, so in a mixed cluster the members can first propose different views; the later one wins.
