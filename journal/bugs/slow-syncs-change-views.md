# Syncs of over 2 s on a majority changed views without end

**Found by** an independent tester (a model), on three nodes whose syncs took 2.4 or 2.6 s.

**How it showed.** No put succeeded in 88 s, and idle groups changed views too. `status` at times named the remedy `force-recover`.

**Cause.** A node counts as failed from the third second of each sync. Its groups then left their view, and each new view needed further syncs.

**Fix.** `SyncHistory` calls a disk *slow* if a sync of over 1 s has completed in the last 30 s, and the present one has not taken twice as long. A group
without a quorum of other members treats such a node as reachable, and `status` asks it. A disk that hangs still fails, and a single slow primary is
still replaced. The messages are unchanged.

A timeout relative to the median node was rejected: two slow disks in a large cluster would still stop the groups that have both.

**Two failed attempts.** With syncs of 6 s and a dead primary, three of four simulated runs did not settle within 240 s, although a backup was given up to 48 s instead of
12 s to join a view. That change was dropped. One write on such disks can take longer than the clients' default timeout.

A second attempt stopped a backup's join timeout while its node was in such a sync. It ran on real processes with a killed primary, once per case for about 5 minutes.
With both survivors at 10 s per sync, the group settled in view 1 instead of view 4, but no put succeeded within 40 s either way. At 15 s, views kept changing either way.
With one survivor at 7 s, the group stayed in view 1 either way. That change was dropped too.

**Longer syncs** had three causes, of which each attempt had removed only the first:

| Cause | Fix |
|---|---|
| The timeouts for joining a view, a view change and a group recovery stopped doubling at 12, 8 and 16 s | They double up to 10 minutes while the awaited member's disk is slow. |
| A disk that idled while another member synced was no longer known as slow after 30 s | After two long syncs in a row it stays slow for eight times the shorter one. |
| A client's registration ended after 10 s whatever the timeout of its writes, so a new client could never write | It lasts as long as the waiting writes. |

The simulator had hidden any progress: it reported the age of a sync only while a further write waited. It now reports it throughout, as a real node does.

**Tests.** `SlowSyncTest`, which failed before. Its expected failure became `viewChangeEndsOnDisksThatNeedManySecondsPerSync`, which also requires a write.
With only the simulator corrected, 8 of its 14 cases failed. `SlowDeviceTest` covers five members and group recoveries.
On real processes, with a killed primary and both survivors at 15 s per sync, the group served in view 4 within 182 s, and three puts then succeeded in that view (one run).

**Cost.** If a slow primary's disk hangs while another member is slow too, it is replaced after twice its longest recent sync instead of 2 s.
Several views fail before the timeouts suffice, and one write on such disks can take longer than the clients' default timeout.
