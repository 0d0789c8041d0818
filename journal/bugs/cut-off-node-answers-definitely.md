# A node that was cut off gave definite answers

**Found by** an independent tester (a model). It reported that a restored namespace did not exist and that a member was drained,
and it removed a live member.

**Cause.** Node commands used only the node's own gossip state. The client took a route to a group that it knew to be deleted as a
denial of the name.

**Fix.** Commands for nodes and the balancer first merge the gossip state of a majority (`GossipExchange`), and succeed only once
a majority has stored the change. A node with replicas is removed only if no replying node reaches it. Moves merge the state of
the group's primary. A look-up names the group that the client has retired, and a node that knows no later one asks the catalog.

**Tests.** `StaleGossipTest`.

**Cost.** These commands need a majority of the nodes, and take several surveys. Released clients still take a stale route as a
denial.
