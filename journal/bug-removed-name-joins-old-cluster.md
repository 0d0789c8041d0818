# An empty node with a removed node's name and address joined the old cluster

**Found by** an independent tester (a model). Three new nodes had only each other as seeds. Before their `init`, a node of the old cluster restarted. They joined it, and their clients overwrote its keys.

**Cause.** [The earlier fix](bug-new-cluster-joins-old-one.md) refused only connections that expect no name. Suspicions are not stored, so a restarted node probes every removed node by name.

**Fix.** The handshake says that the expected node is removed, and an empty node then refuses it. This covers every kind of message. A successor still joins through its own seeds.

**Limits.** Both nodes need this release. To a node that has missed the removal, the empty node is indistinguishable from a wiped member, which must join.

**Test.** `StaleGossipTest.emptyNodeWithTheNameOfARemovedNodeJoinsOnlyThroughItsOwnSeeds`, which failed before.

**Cost.** `PeerHello` has one more field.
