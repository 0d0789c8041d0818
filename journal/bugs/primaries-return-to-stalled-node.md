# The balancer returned primaries to a node with a stalled checkpoint

**Found by** the project's earlier testing, as a known issue without a test. A developer (a model) reproduced it in the simulator.

**How it showed.** With eight namespaces on three nodes, 198-323 views started in 100 s while one node's checkpoint stalled.

**Cause.** A node that [cannot free its logs](stalled-checkpoint-blocks-writes.md) transfers its primaries. The balancer saw a healthy node without
primaries, and transferred them back. The earlier tests ran with a paused balancer.

**Fix.** Such a node reports itself as impaired, whether a stall or a full disk is the reason. It then grants no permit for a primary, and failovers and
drains prefer other members. It uses the heartbeat's existing `loading` field, which nodes of 0.2.0 read too.

**Test.** `StalledCheckpointTest`, which failed before. Now no view starts in those 100 s, and the primaries return after the checkpoint.

**Cost.** The other nodes hold all primaries until then.
