# The incarnation of an abandoned recovery ended a healthy node

**Found by** an independent tester (a model).

**How it showed.** In a group of five, a node began two recoveries that only one member heard of. It was wiped and recovered from the other
three. At the next view change it exited as superseded.

**Cause.** A quorum knows every incarnation that has voted, but not those that were only announced. The wiped node chose k+1, and one member knew k+2.

**Fix.** After a start with an empty, corrupt or provably old disk, a recovery adds 1,024 instead of 1.

That does not cover a second wipe, or an old copy that nothing proves old. So a restarted replica that still lacks some member's crash vector
attributes its first supersession to an earlier run (`AbandonedIncarnations`). It recovers as before, but the node keeps running. A second supersession
ends the node, so two processes with one name cannot keep displacing each other. Ordering incarnations by the wall clock was rejected, because
learners choose theirs at random.

**Tests.** `ResumptionTest.abandonedRecoveriesDoNotSupersedeTheRecoveryAfterAWipe` and `...AfterARollback`, which failed before. Two further tests there
require the exits that remain.

**Cost.** A duplicate process can cause one more recovery before one of the two exits.
