# An empty node with a removed node's name and address joined the old cluster

**Found by** an independent tester (a model). Three new nodes had only each other as seeds. Before their `init`, a node of the old cluster restarted. They joined it, and their clients overwrote its keys.

**Cause.** [The earlier fix](new-cluster-joins-old-one.md) refused only connections that expect no name. Suspicions are not stored, so a restarted node probes every removed node by name.

**Fix.** The handshake says that the expected node is removed, and an empty node then refuses it. This covers every kind of message. A successor still joins through its own seeds.

An empty node of 0.2.0 or earlier ignores that field, and adopts the cluster id of the first frame; a peer's frame without an id makes it connect back. So a node first connects to a removed
node as a client, and continues only if the reply does not show an empty node.

**Still open, and no fix is possible:** the connecting node runs 0.2.0 or earlier, or has missed the removal. Its handshake is then the one that a wiped member receives, and the
empty node has no state that could differ. A wiped member must join, also if its only seed is itself. Requiring a majority's view first would block that just when a majority is wiped.

**Tests.** `StaleGossipTest.emptyNodeWithTheNameOfARemovedNodeJoinsOnlyThroughItsOwnSeeds` and `PeerLinkTest.firstHelloToARemovedNodeHasNoClusterId` failed before.
`StaleGossipTest.emptyNodeDoesNotJoinThroughANodeThatHasMissedTheRemoval` is expected to fail; a node of an earlier release sends the same handshake as the node in that test.

**Cost.** `PeerHello` has one more field, and each control connection to a removed node is preceded by a client connection.

**Fixed later.** "No fix is possible" was wrong: the empty node does have state that can differ, namely its configuration. An invitation now carries a [hash of the seeds](../decisions/disk-identity.md).
