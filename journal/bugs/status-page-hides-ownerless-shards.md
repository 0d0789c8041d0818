# The status page said "healthy" while shards had no owner

**Found by.** An independent tester (a model), in a browser.

**Symptom.** With 1,276 of 4,000 shards unowned, the cluster's page said "healthy", and the namespace's first screen showed only owned rows. A reserved shard's row did not name its absent worker.

**Cause.** `NamespaceStatus` had no count of such shards, and the table listed the shards by index, with their owners only.

**Fix.** The status has `unowned_shard_count`, from the totals that a primary already reports. Both pages and `status` show it. A set's table lists the unowned shards first, and has the column "Assigned to", as the command has.

**Cost.** A page that loads during a failure's handoffs shows the warning although it lasts only moments.

**Test.** `NamespacePageTest`.

## Scrolling

The same tester found that each reload reset the scroll position of a remedy with 25 commands. That box no longer scrolls by itself. The list of a namespace's shard sets still did, and now grows with the page, whose position the browser keeps.
