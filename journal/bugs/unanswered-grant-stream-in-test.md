# A test of blocking callbacks failed in about one run of six

**Found by** CI, which refused a commit that had passed four times from a fresh clone.

**How it showed.** `BlockingCallbackTest.eachQueuedReleaseGetsAWholeTimeout` waited in vain for a resignation. Repeated in one JVM, it failed 11 times in 66.

**Cause.** The test advances a virtual clock by 240 s. After 60 s the client reopens its idle stream of grants, and no scripted node answered that request. The client took its
nodes for unresponsive, and tried them in turn, with random delays of up to 500 ms. A resignation that fell into such a delay needed the clock to advance, and the test had stopped it.
This client alone had an unseeded random source. An earlier repair had treated another symptom of the same cause, by accepting a resignation at any node.

**Fix.** The scripted nodes answer a reopened stream, as real ones do, and the test again expects each resignation at the primary. With the random source still unseeded, it then passed
1,268 times in a row. Every client of a scripted cluster is now seeded. The product is unchanged.

**What it teaches.** Four passing runs say little: a test that fails one run in six passes them half of the time. [Repeated runs](../decisions/repeated-test-runs.md) of each class do better.
