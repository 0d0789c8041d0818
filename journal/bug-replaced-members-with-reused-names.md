# Replaced members are not contacted once their names have other addresses

**Found by** an independent tester (a model). Empty nodes took the names of two dead members at new addresses. After a forced recovery the earlier nodes returned while the survivor was stopped.
After 20 s they still served a stale read, and lost a write.

**Cause.** [The pings to replaced members](bug-removed-members-serve-replaced-group.md) go to names, and gossip keeps one address for each name.

**Open.** Pinging earlier addresses was not tried. It needs a new gossip record, and in the tester's runs any contact let the returning process supersede the current node of its name.

**Test.** `DisasterRecoveryTest.replacedMembersWithReusedNamesRefuseClients` is expected to fail.
