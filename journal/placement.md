# Placement without a central planner

**Problem.** Every primary's manager plans from a slightly stale view. Unchecked, they all move replicas to the same empty
node and then move them back. A planner in the catalog is not an option, because repair must work without the catalog.

**Choice.** Permits. A balancing move needs the consent of both nodes, each of which compares the planner's figure with its
own load and takes part in one such move at a time. Each move then lowers the sum of squared loads, so balancing ends.
Repairs may run four to a node, and the node counts those it has admitted. One weight (256 MiB per replica plus its bytes)
covers count and size, since two separate goals can undo each other's moves. A deterministic global plan computed on every
node was rejected without building it: views differ exactly while moves are running.

**Measured** in `PlacementTest` (simulated clock, 300 groups, 3 zones, 1 s to catch up):

| Case | Result |
|---|---|
| 30 to 60 nodes | 63 s, 505 reconfigurations, 204 transfers; 16-18 replicas and 4-6 primaries per node |
| Then draining 10 | 13 s, 172 reconfigurations for about 170 replicas; 20-21 replicas, 5-7 primaries |
| 300 creations in 3 s placed by one node | replica spread 2, no move afterwards |
| The same placed by 5 nodes | spread 5, then 52 moves; the catalog's primary should therefore place all groups |
| Distinct peers per node | 28.9 without the peer preference, 14.9 with `preferredPeerCount` 8 |

**What failed.**
- Moving at any difference of 2 ends with exactly 17 replicas everywhere, but made 1-2 moves in every fresh cluster.
- Skipping moves between two nodes that are both near the mean left 3-7 primaries per node, because a primary moves only
  within its group and needs chains of transfers. The tolerance now applies only when all nodes are near the mean.
- I expected the single weight to equalize bytes. It equalizes weight: with eleven 1 GiB groups on 12 nodes, nodes end with
  3-6 GiB and 6-13 replicas. A rule that heavy nodes give up large replicas first did not change that maximum.

**Limit.** Balancing moves only backups, so a large replica stays on a heavy node while it is the primary.
