# A stalled survivor was not always named

**Found by** an independent tester (a model).

**Symptom.** One member was dead, the syncs of another stalled, and the catalog was on other nodes. `force-recover` timed out and named a healthy node, and `status`
through the catalog's nodes only reported a view change. No write was lost.

**Cause.** Only nodes that share a group with the member receive its heartbeats, which report the stall. Its reply to a survey did not.

**Fix.** The reply reports the stall. `status` names the member, and a forced recovery refuses before it starts a group.

**Tests.** `ForcedRecoveryTest.recoveryNamesAStalledSurvivorThatSharesNoGroupWithTheCatalog` and `statusNamesAStalledSurvivorThatSharesNoGroupWithTheReportingNode`.
Without the fix, the first timed out and the second reported a view change.

**Cost.** `SurveyReply` has one more field.
