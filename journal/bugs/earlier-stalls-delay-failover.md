# After two earlier disk stalls, a primary whose disk hung was kept for 40 s

**Found by** an independent tester (a model), who examined the [fix for very slow disks](slow-syncs-change-views.md).

**Symptom.** All three disks stalled twice for 20 s, and were then fast for 35 s. When the primary's disk hung, the view changed after 40 s instead of 2 s, and no put succeeded for 22 s.

**Cause.** After two long syncs, `SyncHistory` called a disk slow for eight times the shorter one. It saw only the age of the sync in progress, so it could not distinguish
a fast disk from an idle one. The group thus seemed to lack a majority of faster members.

**Fix.** Heartbeats carry the number of completed syncs. Sixteen after the last long one restore the lifetime of 30 s.

**Test.** `SlowSyncTest.primaryWhoseDiskHangsIsReplacedPromptlyAfterEarlierStallsOfAllDisks` failed without the fix.

**Cost.** One heartbeat field. Earlier releases send no count, so their disks keep the longer lifetime during a rolling upgrade. For 30 s after a long sync, a disk still counts as slow.
