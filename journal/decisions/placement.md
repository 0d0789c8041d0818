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

## Moves in a degraded group

The replica does not remove a caught-up member while a remaining one lags
([replication-protocol.md](replication-protocol.md#when-a-reconfiguration-may-be-proposed)). A group has one move at a time, with a
timeout of 5 minutes, so a step that the replica holds would block the repair that releases it. The planner therefore applies the
same rule, and abandons a started step of that kind when a remaining member becomes unreachable. Both use the replica's list of
caught-up backups: with gossip's view, the planner could choose a step that the replica never accepts.

## Wide scatter or few peers

Fewer peers per node mean larger batches and fewer heartbeats, but concentrate the effect of a failure. Cells are the extreme: a group
stays within one of ten sets of six nodes. The alternatives are in bee5795, and 1ad0b53 removes them.

`bench forlane`, one run each with three windows of 4 s ([comparison-method.md](comparison-method.md)):

| Placement | Cores | TCP segments/s | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|---|
| No peer preference | 19.8-20.1 | 801,000-810,000 | 8.3-9.5 | 34-47 |
| **`preferredPeerCount` 8** | 19.0-19.5 | 746,000-768,000 | 7.2-8.9 | 26-36 |
| Cells | 18.8-19.3 | 656,000-677,000 | 6.4-7.7 | 28-30 |

Three alternating runs with 18 nodes on 8 saturated cores agree: cells cut the segments by 4-7%, and the read p50 was 20-31 ms against
28-42. `capacity` has three nodes, so its placement is fixed.

`ScatterComparisonTest` of that commit, with 60 nodes, 300 groups, 3 zones and three seeds on a simulated clock:

| Placement | Peers per node | Pairs of nodes, of 1,770, whose failure stops a group | Groups that such a pair stops: mean, maximum | Repair of one node (s) | Most replicas on a node after it |
|---|---|---|---|---|---|
| No peer preference | 29-30 | 538-556 | 1.3, 5 | 3.2-3.5 | 18 |
| **`preferredPeerCount` 8** | 15-16 | 321-329 | 2.2, 8 | 3.4-6.1 | 18 |
| `preferredPeerCount` 2 | 12 | 237-250 | 3.0, 14 | 4.0-5.1 | 18 |
| Cells | 5 | 120 | 6.0, 11 | 6.6-8.3 | 29 |

The expected number of stopped groups is the same in every row; fewer peers make an outage rarer and larger.

**Choice.** The preference for 8 peers stays. It saves about 4% of the CPU time against wide scatter. Cells save only 1% more, within the
noise, take twice as long to repair as wide scatter, and put all of a failed node's replicas on its five peers.
