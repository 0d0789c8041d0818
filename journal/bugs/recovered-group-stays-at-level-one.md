# A recovered group at feature level 1 granted locks during its grant delay

**Found by** an independent tester (a model). All nodes were upgraded, and one link between two members was cut. After a forced recovery, a lock
of 280 s had a second holder after 35 s.

**Cause.** A new group starts at level 1, which refuses no lock, and its primary raises the level only once it has reached every member. The
catalog decided from the nodes' levels whether the group could enforce the delay.

**Fix.** Before it commits a restore or forced recovery, the catalog reads the group's own level. It waits until that level suffices, or until the
delay has passed.

**Test.** `LockReplacementTest.restoreWaitsIfABrokenLinkKeepsTheNewGroupAtFeatureLevelOne`.

**Cost.** While the new group's primary has not reached a member, the whole namespace waits, at most for the delay.
