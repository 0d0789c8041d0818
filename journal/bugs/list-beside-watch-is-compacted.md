# Full backups beside a watch failed as compacted

**Found by** an independent tester (a model). Under 4 MB/s of overwrites of 20 keys, up to 5 of 5 periodic full backups of a follower failed, although the former values were a 19th of `history_bytes`.

**Cause.** A watch pins a further revision every second, and each pin that may belong to a list keeps one version of every changed key. At the limit, release 0.4.0 ended all lists.

**Fix.** [The lists that have asked for a further page](list-compacted-under-scattered-writes.md) now outlast the others' pins. That change was made for another bug.

**A wrong guess** was that a compaction between two steps of one page ends the list. A test showed that `PageRead` already repeats that page.

**Test.** `ListedRevisionsTest.listsBesideAWatchOutlastOverwritesOfFewKeys`.

**Cost.** Beside a watch, the kept versions can still take up to `history_bytes` until they are dropped.
