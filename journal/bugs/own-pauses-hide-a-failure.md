# Recurring pauses of a node hid the failure of a peer

**Found by** a developer (a model), who stopped all processes of the system tests' `SickNodeTest` for 0.1 to 0.9 s, about every 3 s, as a host's steal time does.

**Symptom.** In `flappingNodeIsReplaced`, the flapping node was still a member after 8 outages of 6 s.

**Cause.** After each pause of its own of over 200 ms, `FailureDetector` gave every peer a whole new timeout. Two backups watch each other slowly, with a timeout of 2.5 s. So a backup that paused more often than that
never found the other failed, and never complained about it. A verdict needs two observers, and a group of three has only two.

**Fix.** A pause extends the deadline by its length. The peer still gets at least the timeout of a fast watch, in which its unread heartbeats arrive. Fast watches are unchanged.

The table shows the outages of 7.5 s until the replacement, on a simulated clock with 5 nodes, one group, a replacement timeout of 10 s and 20 seeds.

| Mean time between pauses | Before | After |
|---|---|---|
| No pauses | 2 | 2 |
| 3 s | 2 to 7; one seed had no replacement within 8 | 2 to 6 |
| 1.5 s | 3 to 7; 12 seeds had none | 3 to 8 |

**Tests.** `FailureDetectorTest.recurringPausesOfASlowWatcherDoNotHideAFailure` fails without the fix. `slowWatcherSuspectsNobodyAfterPausesOfAllNodes` guards the other direction. The process test is unchanged, and passed under such stalls.

**Cost.** None was measured. Time for which an observer is paused still counts against no peer, so pauses still delay a replacement.
