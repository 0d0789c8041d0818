# The agent took a worker's launcher for its subprocess

**Found by** an independent tester, with a registered launcher whose worker had started a helper process before its first session.

**Symptom.** The worker and its helper were killed, and the successor led after 11.8 s instead of at once.

**Cause.** The helper had inherited the launcher's marker. The agent took that for the marker of a registered descendant, and so waited for every process that had it.

**Fix.** A child whose limit equals its parent's former one gets the parent's new marker.

**Cost.** None.

**Test.** `SubprocessExitTest.markerOfARegisteredParentDelaysNoProof`.
