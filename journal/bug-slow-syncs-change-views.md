# Syncs of over 2 s on a majority changed views without end (partly open)

**Found by** an independent tester (a model), on three nodes whose syncs took 2.4 or 2.6 s.

**How it showed.** No put succeeded in 88 s, and idle groups changed views too. `status` at times named the remedy `force-recover`.

**Cause.** A node counts as failed from the third second of each sync. Its groups then left their view, and each new view needed further syncs.

**Fix.** `SyncHistory` calls a disk *slow* if a sync of over 1 s has completed in the last 30 s, and the present one has not taken twice as long. A group
without a quorum of other members treats such a node as reachable, and `status` asks it. A disk that hangs still fails, and a single slow primary is
still replaced. The messages are unchanged.

A timeout relative to the median node was rejected: two slow disks in a large cluster would still stop the groups that have both.

**Still open.** With syncs of 6 s and a dead primary, three of four simulated runs did not settle within 240 s, although a backup was given up to 48 s instead of
12 s to join a view. That change was dropped. One write on such disks can take longer than the clients' default timeout.

A second attempt stopped a backup's join timeout while its node was in such a sync. It ran on real processes with a killed primary, once per case for about 5 minutes.
With both survivors at 10 s per sync, the group settled in view 1 instead of view 4, but no put succeeded within 40 s either way. At 15 s, views kept changing either way.
With one survivor at 7 s, the group stayed in view 1 either way. That change was dropped too.

The simulator is stricter than a real disk here: it reports the age of a sync only while a further write waits, so `SyncHistory` sees shorter syncs than occur.

**Test.** `SlowSyncTest`, which failed before. It passed 8 seeds with syncs of up to 4.5 s. `viewChangeEndsOnDisksThatNeedTenSecondsPerSync` is expected to fail.

**Cost.** If a slow primary's disk hangs while another member is slow too, it is replaced after twice its longest recent sync instead of 2 s, at most 30 s.
