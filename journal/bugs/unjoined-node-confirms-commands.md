# An empty node confirmed commands for nodes and the balancer

**Found by** an independent tester (a model). A member restarted with an empty disk and could not reach its peers. It reported itself
as drained and the balancer as paused, and denied that other nodes existed. It also accepted its own removal, which took effect on
all nodes after the partition had healed.

**Cause.** These commands need a majority of the known nodes, and such a node knows only itself.

**Fix.** A node that does not know the catalog answers them with `UNAVAILABLE`, so that the client asks another one.

**Test.** `StaleGossipTest.emptyNodeRefusesCommandsForNodesAndTheBalancerUntilItHasJoined` failed without the fix.

**Cost.** The commands fail before `init`.
