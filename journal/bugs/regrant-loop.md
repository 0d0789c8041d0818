# After a pause, busy nodes kept losing grants

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Three half-loaded nodes with 9,000 sessions and 196,608 shards paused for 3 s. Afterwards 2,000 to 15,000 grants were lost each second, for 40 s or without end.

**Cause.** A passed deadline cost one logged resignation and one decision per shard, at once. That work made further renewals late.

**Fix.** A worker waits for a timely renewal, and then resigns all its shards [in one entry](../decisions/cheap-loss.md), which also grants them again.

**Test.** `LateRenewalTest.lossesEndSoonAfterAPauseOfAllNodes`, `LateWorkerTest` and `LateWorkersTest`. In the tester's script all shards were owned after 4 to 6 s, and none was lost again.
Two later runs needed 4 and 3 s. In the slower one the generators' loops were up to 0.7 s late and the nodes had CPU time to spare, so nothing was changed for the limit of 5 s.

**Cost.** A new command at feature level 5. Clients up to 0.4.0 still resign each shard at once.
