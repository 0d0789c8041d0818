# Five errors of the status pages

**Found by** an independent tester (a model), in a browser. No fix has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A scrolled page of a paused node had no warning | The warning was at the top of the document | It sticks to the top of the window | `ClusterPageTest.stalePageLinksToOtherNodes` checks the rule |
| Waiting shards read "unowned" | The state had no name | It reads "waiting" | `ClusterPageTest.waitingShardIsNamedAndALongOwnerEndsAtACharacter` |
| An owner ended in a replacement character | It was cut at a byte offset | It is cut between characters | The same |
| An outage repeated a sentence | Sentences that differed only in node names counted as different | One sentence per cause | `ClusterPageTest.outageStatesEachCauseOnce` |
| A missing shard set hid the elections | One failure discarded all reads of the page | The page names the missing set | `MonitoringTest` |
