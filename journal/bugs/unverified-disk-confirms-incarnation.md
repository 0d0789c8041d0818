# A member with an old disk confirmed another member's obsolete incarnation

**Found by** an independent tester (a model), by reading. It was reproduced with scripted replicas, not on real processes.

**How it showed.** In a group of five, one member started from an obsolete disk whose proof was still valid. One member had missed its later
run, and another had been rolled back after a reboot. Both confirmed it, so it reported `normal` and its node later exited. No write was lost: the
rolled-back member does not vote, and learns the later incarnation during its own recovery.

**Cause.** `Resuming` counted every answer except that of a member which knew that it had lost state. An old copy does not know that.

**Fix.** Only members that are not recovering confirm. A group recovery must then be able to end without that confirmation, so a resuming member
supplies its log to one that it has answered.

**Tests.** `ResumptionTest.unverifiedDiskConfirmsNoIncarnation`, which failed before, and `resumingMemberSuppliesItsLogToAGroupRecovery`.

**Cost.** One round trip after a group recovery in which some members resume.
