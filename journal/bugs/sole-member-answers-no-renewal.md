# A namespace with one member answered no renewal

**Found by** the test of the Spring Boot example, which runs one node. No release had this bug.

**Symptom.** The worker lost its shards at every deadline and got them back after a growing backoff, while its session stayed open.

**Cause.** The rounds that note renewals on a quorum completed only when a backup's confirmation arrived, and such a group has no backup. The renewals still extended the session on the primary.
The simulator missed it, because its groups have three or five members.

**Fix.** A round is also checked when it is sent, as a read round is.

**Test.** `NoteTest.soleMemberConfirmsItsOwnNote`.
