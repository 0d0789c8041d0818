# A stalled survivor is not always named (open)

**Found by** an independent tester (a model).

**Symptom.** One member was dead, the syncs of another stalled, and the catalog was on other nodes. `force-recover` timed out and named a healthy node, and `status`
through the catalog's nodes only reported a view change. No write was lost.

**Cause**, by reading. Only nodes that share a group with the member receive its heartbeats, which report the stall. Its reply to a survey does not.

**No fix was tried, and there is no test.** The survey's reply could report the stall.
