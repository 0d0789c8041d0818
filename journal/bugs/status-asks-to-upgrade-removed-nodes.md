# `status` asked to upgrade removed nodes

**Found by** an independent tester (a model). After a complete upgrade, `status` kept printing `nodes to upgrade: n4` for a node that had been removed.

**Cause.** The notice compared the levels of all known nodes, although removed ones do not limit the cluster's level.

**Fix.** It ignores removed nodes, also for the highest level.

**Test.** `StatusFormatTest.upgradeNoticeIgnoresARemovedNode`.
