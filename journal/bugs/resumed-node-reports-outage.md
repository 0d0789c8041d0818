# A resumed node reported an outage that did not exist

**Found by.** An independent tester (a model), in a browser.

**Symptom.** After a pause of 20 s, a node's page showed serving namespaces as not serving. A rerun on five node processes showed it after 1 of 12 pauses in 0.4.0, and after none of 12 in the code before this fix.

**Cause.** In that rerun three of the four peers were `unresponsive` to the survey of a request that had waited during the pause, and the survey lasted over a second. So its calls got no reply, and a survey sent each only once. That they were lost with connections that closed at the resumption is an inference.

**Fix.** A status survey repeats an unanswered call after a third of its timeout.

**What failed.** Repeating the survey if the node was paused during it. No test failed without that, and the real survey had begun after the pause.

**The former test was wrong.** If a request was answered before its node's pause began, the test paused the next node 10 s later. Two members were then paused at once, and the outage that it saw was real. It failed with and without a fix.
Its replacement waits for each pause to end, requires all namespaces in each answer, and drops the connections under a survey.

**Cost.** A node that needs over a third of the timeout answers two surveys.

**Test.** `ResumedNodeStatusTest`.
