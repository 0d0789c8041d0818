# Empty nodes joined a cluster that was not among their seeds

**Found by** an independent tester (a model). One of three new nodes had the address of a retired seed. All three joined the old
cluster, and their clients overwrote its keys. By reading, nodes whose seed name resolved to themselves first never met.

**Cause.** A cluster pings its seed addresses forever, and an empty node adopted the id of any peer. A seed name was always
connected at its first address that accepted.

**Fix.** An empty node refuses a peer of an initialized cluster that does not expect its name. The address of a removed node is
not pinged as a seed. The addresses of a seed name are tried in random order.

**Tests.** `StaleGossipTest.emptyNodeAtTheAddressOfASeedJoinsOnlyThroughItsOwnSeeds`,
`ObsoleteStateTest.addressOfARemovedSeedIsNotContacted`, `HostNameTest`.

**Cost.** A new node, or the successor of a removed one, needs a running member among its own seeds.
