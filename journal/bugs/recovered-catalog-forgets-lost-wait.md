# A recovered catalog dropped a lost group's wait for locks

**Found by** an independent tester (a model). During the wait of a forced recovery, the new group and the catalog lost all members. After the next recovery, a lock with a TTL of 280 s had a second holder after 92 s.

**Cause.** [The repeated wait](lost-group-forgets-its-wait.md) comes from the catalog's record or from gossip. Gossip held only delays above 5 minutes, never the lock delay of a restore, and a move or resize erased them.

**Fix.** Every delay above the minimum of 60 s is gossiped before the commit, and each change of a group's target entry keeps its other fields.

**Limits.** A node of 0.2.0 or earlier that handles a move still erases the delay, and a catalog's primary of such a release publishes none.
`ObsoleteStateTest.targetOfAnEarlierReleaseKeepsTheActivationDelay` is expected to fail.

**Test.** `LockReplacementTest.recoveredCatalogKeepsTheDelayOfALostActivation`, which failed before in both cases.

**Cost.** Two more rounds of calls in a restore or forced recovery with such a delay.
