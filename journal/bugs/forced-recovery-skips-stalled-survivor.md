# A forced recovery discarded the writes of a survivor with a stalled disk

**Found by** an independent tester (a model). Three of five members lost their disks, one lagged, and the syncs of the fifth stalled. `status` offered
`force-recover`, which copied from the lagging member and lost an acknowledged write.

**Cause.** The failure detector fails a stalled node, so the recovery neither surveyed it nor waited for it. `status` tested for a lost group
before it tested for [unresponsive members](status-offers-recovery-for-slow-disks.md).

**Fix.** A survey also reports whether its subject's heartbeats announce a stall. A forced recovery of a namespace then refuses. So do the deletion of a lost
group, for which the survivor knows the TTLs, and `node remove --lost`. `status` offers the remedy once that node has stopped.

**Tests.** `ForcedRecoveryTest.recoveryWaitsForTheBestSurvivorWhileItsDiskIsStalled`, `deletionWaitsForTheBestSurvivorWhileItsDiskIsStalled` and
`statusOffersTheRecoveryOfALostGroupOnceItsStalledSurvivorHasStopped`. `memberWithAStalledDiskCannotBeDeclaredLost` covers `node remove --lost`, and fails without its check.

**Cost.** The operator must repair or stop the stalled node first. `SurveyReply` has one more field.
