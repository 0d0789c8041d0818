# `backup --all` omitted a namespace that was created on a new node behind a partition

**Found by** an independent tester (a model). Two of five nodes had the catalog's majority and were cut off from the others. A sixth
node joined them, and a namespace was created there. Through the other side, `backup --all` exited with 0 without that namespace.

**Cause.** A list without the catalog counted as complete if fewer than three known nodes were absent, because a group has at least
three members. The absent nodes can admit others.

**Fix.** The list also needs replies from a majority of the catalog's members. The first fix counted a member that had been wiped and
had changed sides, as another tester (a model) showed; now only members with their state count.

**Tests.** `StaleGossipTest.listIsIncompleteWhileTheMajorityOfTheCatalogCanAdmitNodes` and
`wipedMemberOfTheCatalogDoesNotProveAListComplete` each failed without their fix.
`listWithoutTheCatalogMergesAMajorityAndReportsItsLimit` asserted the wrong proof, and now asserts the refusal.

**Cost.** Dead nodes cannot be distinguished from nodes behind a partition. So `backup --all` is also refused while a majority of
the catalog is down, and each namespace must be backed up by its name.
