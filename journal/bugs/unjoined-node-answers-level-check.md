# A node that had not joined answered the client's check for 0.1.0

**Found by** an independent tester (a model). With such a node among its endpoints, the upgraded `force-recover` sometimes ran on a cluster of 0.1.0,
and a lock got a second holder.

**Cause.** The [check](forced-recovery-under-outdated-catalog.md) accepted the local status of any endpoint, and that node lists only itself.
The wait before a restore and the cluster id of a backup used the same status.

**Fix.** All three skip a node whose status has no catalog, and ask the next one until their timeout.

**Tests.** `BackupTest.forcedRecoveryIgnoresTheStatusOfANodeThatHasNotJoined` and `restoreIgnoresTheStatusOfANodeThatHasNotJoined`.

**Cost.** One more request for each such endpoint.
