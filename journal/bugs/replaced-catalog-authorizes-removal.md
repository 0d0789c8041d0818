# A replaced catalog authorized `node remove`, and a replaced group then served

**Found by** an independent tester (a model). Of six nodes, n1 to n3 died with the catalog. The others started n7 and force-recovered the catalog and
a namespace. n1 to n3 restarted behind a partition, and refused clients. Then `node remove n6`, for a node that was really gone, reached n1.
The replaced group served a stale read and lost a write.

**Cause.** A removal [accepted a quorum of the catalog](restart-waits-for-replaced-nodes.md) instead of a majority of the nodes, and a replaced
catalog can have one. After the removal, three of five nodes were a majority, which [confirmed](replaced-majority-serves.md) all their groups.

**Fixed in part.** `node remove` refuses without a majority, and names the absent nodes and the risk. The catalog's quorum suffices only with
`--without-majority`, which asks for confirmation. The node enforces this, so earlier clients are refused too.

**Still open:** the same removal with that option, and an empty node that joins the returning side, which gives it four of seven nodes.
No rule on those nodes can prevent either, and still end the wait after a real loss. Compare two histories:

| | n4 to n6 | After the remedy, n1 to n3 must |
|---|---|---|
| A | Died permanently while n1 to n3 were down | Serve, or intact data is never available again |
| B | Force-recovered the groups while n1 to n3 were down, and are unreachable | Refuse |

n1 to n3 have the same disks in both, and receive the same messages and commands, so they decide alike. A new node has no state that could differ.
Only the operator knows whether a forced recovery has run.

**Failed attempt.** Only the nodes that a process knew when its replica started counted toward its majority. In the simulator the empty node's join then confirmed nothing. But the
replaced group acknowledged a write as soon as one member restarted again, or the empty node replaced the unreachable member, which repair does by itself. The rule was removed.

**Refuted lead:** the refusal is final, although another node may reach a majority. It precedes any change, and the client reports an unknown outcome if an earlier attempt had one.
The same command succeeds through the majority (`ForcedRecoveryTest.removalThatAMinorityRefusesHasNoEffectAndSucceedsOnTheMajority`).

**Rejected.**

- *Require a confirmed catalog, or keep counting removed nodes.* In A the catalog is unconfirmed too, so the wait would never end.
- *Count a removal only once all absent nodes are removed.* This stops the reported case, but n4 to n6 can all be gone while n7 and later nodes serve.
- *Require a majority of the nodes for a forced recovery.* This one had four of seven. The remedy changes the set of nodes afterwards.

**Tests.** `ForcedRecoveryTest.replacedCatalogAuthorizesNoRemovalWithoutTheOperatorsDeclaration`. Its `replacedGroupRefusesClientsAfterARemovalWithoutAMajority`
and `replacedGroupRefusesClientsAfterAnEmptyNodeJoinsItsSide` are expected to fail.

**Cost.** `RemoveNodeRequest` has one more field, and the operator needs the option in A.

**Fixed later.** [No removal or join confirms a restart](majority-of-nodes-serves-replaced-group.md), and both tests pass.
