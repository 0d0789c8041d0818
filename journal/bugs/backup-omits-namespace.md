# `backup --all` succeeded without a namespace

**Found by** an independent tester (a model). The command exited with 0 and omitted a namespace whenever it asked a node that was
cut off, or its credential could not read one. It failed while any namespace was being deleted. SIGTERM at its end left a
directory with 261 of 300 files.

**Cause.** Without the catalog, a node listed its own gossip state, and a filtered list was not marked. `deleteOnExit` deleted
files while the main thread renamed their directory.

**Fix.** Without the catalog, a node merges the gossip state of a majority, or fails so that the client asks another. A list says
why it may be incomplete, and `backup --all` refuses such a list. A namespace is skipped only if a second look-up, through the
catalog, confirms its deletion. The shutdown hook renames the partial directory before it deletes anything, so only one of the two
renames succeeds.

**Limit.** Without the catalog, fewer than three absent or wiped nodes count as proof of a complete list,
[unless they are the catalog's majority](list-misses-growth-behind-partition.md). A wiped node that runs
no recovering replica is not recognized. A namespace can therefore be missed if two members are down, the third is wiped, and no
other node has ever heard of it.

**That limit was a bug,** which a later tester showed on real processes: `backup --all` exited with 0 without a namespace that had an acknowledged write. An empty node cannot know which groups it had, and
two of them leave a single absent node as the only one that knows. So without the catalog a list is now complete only if every node replies
(`StaleGossipTest.listWithoutTheCatalogIsIncompleteWhileAnyNodeIsAbsent`). That costs `backup --all` only while a node is absent and a reachable majority of the catalog does not serve.

**Tests.** `StaleGossipTest`, `NamespaceLifecycleTest.everyNodeListsACreationOrDeletionAtOnce`, `AuthorizationTest`,
`BackupCommandsTest`, `PartialDirectoryTest`.

**Cost.** `namespace list` fails without both the catalog and a majority of the nodes; `status` still answers.
