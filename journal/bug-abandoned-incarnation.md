# The incarnation of an abandoned recovery ended a healthy node

**Found by** an independent tester (a model).

**How it showed.** In a group of five, a node began two recoveries that only one member heard of. It was wiped and recovered from the other
three. At the next view change it exited as superseded.

**Cause.** A quorum knows every incarnation that has voted, but not those that were only announced. The wiped node chose k+1, and one member knew k+2.

**Fix.** After a start with an empty, corrupt or provably old disk, a recovery adds 1,024 instead of 1.

The exit remains possible if an abandoned recovery had itself followed a wipe, or if the disk is an old copy that nothing proves old.
The restarted node then recovers, and no data is at risk. Ordering incarnations by the wall clock would cover that, but learners choose theirs at
random. Never exiting at a first supersession would let two processes with one name displace each other.

**Test.** `ResumptionTest.abandonedRecoveriesDoNotSupersedeTheRecoveryAfterAWipe`, which failed before. The remaining case is an expected failure beside it.

**Cost.** None.
