# Two unloaded members passed the primary role to each other

**Found by** an independent tester.

**Symptom.** After a disk stall of 5 s on the only member with the state, the namespace served nothing for 123 s and 375 views.

**Cause.** An unloaded member told only the primary of its condition, and only while it was a backup at its own timer. In one order of the two timers neither ever did.
The other criterion, an impaired node, held for all three during the probation.

**Fix.** An unloaded member notifies every other member, in any role. Only the notice to the primary asks for a checkpoint, so nodes of 0.4.0 write none for the others.

**Test.** `FullNodeRestartTest.unloadedMembersTransferThePrimaryRoleToTheOneWithTheState`. The tester's script measures 0.2 s instead of over 45 s.

**Cost.** One more message a second per member, and no member of such a group sleeps.
