# `status` named no remedy for a member that had missed `node remove --lost`

**Found by** an independent tester (a model). A member was down during the command. After its start the group stayed down, and
`status` called that a normal recovery.

**Cause.** A recovering member uses only its own declarations, but `status` counted those of any member.

**Fix.** `status` names the remedy until every replying member has the declaration.

**Rejected.** Passing declarations between members could spread an obsolete one, which loses writes.

**Tests.** `PlacementTest.statusRepeatsTheRemedyForAMemberThatMissedTheLostDeclaration`.

**Cost.** The operator repeats the command.
