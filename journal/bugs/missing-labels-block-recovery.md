# A namespace with unmet labels could not be recovered

**Found by** an independent tester, on node processes.

**Symptom.** A namespace required a label that no node had, and kept serving on its members. Two of them lost their disks. `status` printed `force-recover`, which was refused for want of nodes with the label.
The namespace could not be configured either, because it did not serve. A restore of its backup was refused too.

**Cause.** A forced recovery applied the labels as a creation does, although a member without them keeps its replica until another node can take it.

**Fix.** If too few live nodes have the labels, the new group also uses the live members of the lost one. If those do not suffice, `status` and the refusal say how many nodes to start with which labels.

A restore is still refused, with the same instruction. It has no former members, and a label can state where data may be stored, so ignoring it was rejected.

**Tests.** `PlacementConstraintTest.forcedRecoveryUsesItsOwnMembersIfNoNodeHasTheLabels` and `statusNamesTheLabelsThatAForcedRecoveryNeeds`.
