# A node that was cut off denied a node to `node remove --lost`

**Found by** an independent tester (a model). The node had missed another one's join, and the command exited with 1: "the cluster has no node".

**Cause.** The name was looked up before the declaration required its majority.

**Fix.** An unknown name needs the replies of a majority. Without them the answer is `UNAVAILABLE`, so the client asks another node.

**Test.** A new case of `StaleGossipTest.isolatedNodeRefusesCommandsForNodesAndTheBalancer` failed without the fix.

**Cost.** None.

**Unchanged.** Such a node also refuses `force-recover` at once, and names a remedy for the catalog with its condition. It cannot distinguish its isolation from the loss of the other nodes, in which the operator needs that answer.
