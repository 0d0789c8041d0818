# Where primaries go

**Problem.** The balancer evened out primary counts as fast as it could, 10 s after a node's arrival. The node was then still loading
replicas and compiling, and the p99 of all operations rose to 1-7 s. It also moved primaries onto a slow disk, and SIGTERM gave
primaries to the member with the fewest, which in a rolling restart is the one that has just started. Equal counts left the busiest
node with up to 2.2 times the mean request rate.

## Impaired nodes

The [health model](node-health.md) has since replaced the delays of this section. The report of loading remains.

Heartbeats carry whether a replica is loading or recovering, and the 90th percentile of 50 samples of the loop delay and of the age
of the current sync. Gossip was rejected for this: the condition changes within seconds, and only a node's peers need it.
Slow is relative, so a cluster of equally slow disks still balances.

A view change skips an impaired member, but only in its first attempt: that member may be the only one that reaches a quorum.
Its reference is the median node, since members that compared with themselves would choose different views.

## Pacing

The destination paces transfers, since it alone sees all of them. It pauses after each, by up to 5 s, in proportion to the growth of its
rate. A delay before each, which rises with the group's rate, lets the least busy group win among several sources without a queue.
A fixed 5 s per transfer was rejected by arithmetic: 60 primaries would take 5 minutes, idle ones too.

## Rates and counts

One weight for both, as for replicas and bytes, would leave the hottest group alone on its node, far from the mean count. So counts come
first, and rates use only the tolerance of the counts. Where that is used up, a node gives the busy one a nearly idle group and gets a busier one back.

`PrimaryPlacementTest`, on a simulated clock with Zipf rates and 30% noise each second. The busiest node's rate is a multiple of its lower bound,
which is the mean rate or that of the hottest group:

| Nodes, groups | Counts only | With rates | Transfers in the first 2 minutes | In the next 2 |
|---|---|---|---|---|
| 3, 60 | 1.54 | 1.27 | 9 | 0 |
| 6, 300 | 1.44 | 1.21 | 47 | 0 |
| 6, 300, another seed | 1.89 | 1.20 | 49 | 0 |
| 18, 90 | 1.14 | 1.10 | 19 | 0 |
| 6, 300, 8 further seeds | 1.37-2.18 | 1.18-1.23 | 36-52 | 0 |
| 18, 90, 8 further seeds | 1.07-1.24 | 1.05-1.23 | 18-30 | 0 |
| 60, 300 | 1.03 | 1.01 | 36 | 0 |

With five primaries per node the hottest group dominates, and the gain is small; one seed went from 1.16 to 1.23.

**What failed.**
- With a single threshold of 1.2 times the mean, noise started three more transfers after 105 stable seconds.
  Starting at 1.25 and stopping at 1.1 passed only by chance, since the busiest node never gets below 1.1. The search now ends after 30 s
  without a transfer, until a node's count or impairment changes, or its rate by a quarter.
- I expected every case to end below 1.25. The first row stops earlier: it has no group idle enough for an exchange.
  The test's bound was first raised to 1.3 for all cases. It is now 1.3 for that one, which is a miss, and 1.25 for the others.
- A search that found nothing slept for 30 s or until gossip changed, and so missed the end of an impairment.

**A limit that [has since been removed](#real-load-and-overloads).** An exchange needed a group with under 0.5% of the busy node's rate, since that node could otherwise return the same group.
Three real nodes with 11 busy namespaces had none on a node that could spare one, and stayed at 2.0 times the mean after a restart.

## Successors

Clients hold a standby connection to the member after the primary, so a choice by rate at the failure would cost handshakes.
The order in which groups are created already spreads the successors. With 300 groups, the largest share of a node's primaries that one survivor gets:

| Nodes | Mean over the nodes | Worst node | Even spread |
|---|---|---|---|
| 3 | 53% | 56% | 50% |
| 6 | 33% | 42% | 20% |
| 60 | 33% | 80% | 20% |

No mechanism was added. **Limit:** two hot groups of one node can have the same successor, and balancing waits until the failed node
has returned or is replaced.

## Real load, and overloads

**Problem.** On 30 machines, nodes received 11,000 to 30,000 requests a second. Three nodes could stay at 1.6 times the mean. After a zone's return its nodes got only idle primaries, and the others stayed overloaded for over a minute.
All figures below are from `PrimaryPlacementTest`, and each row includes the earlier ones.

| Change | Effect |
|---|---|
| An exchange needs a gain, instead of a nearly idle group | 3 nodes, 24 seeds: at most 1.20 times the mean, instead of 1.6. But 60 nodes made 58 transfers for no gain. |
| The successor publishes the rate of its own clients, which counts at every backup | Not measured by itself. With eight spread namespaces, 12 nodes go from 1.42-1.75 to 1.12-1.14. |
| A node below the rate of the hottest group is not busy | 18 nodes: 12 transfers instead of 32 |
| No search for 3 s after the mean rate has changed by a quarter | 18 nodes: none. 12 nodes: 21-41 transfers instead of 58-90. The first published rates had looked like an imbalance. |
| Only 10 s of saturation let a node disregard the counts | Brief saturations of random nodes: no transfer in 90 s, instead of 77-100 |
| An underloaded node gets busy groups first; idle groups bypass the pacer | 40 s after a zone's return: 2.07 times the mean instead of 2.15 |
| A node that has run for a minute is paced by the mean rate, not by its own | 1.14, after about 25 s |
| The least share of a group falls from 1% to 0.5% | 6 nodes: 1.22 instead of 1.22-1.25, for 46-56 transfers instead of 24-35 |

**What failed.** My first rule let any saturated node disregard the counts. Saturation comes and goes on shared cores, and the counts then brought each group back: one went round three nodes in 5 s.
And "no optional move in an overload" kept the overload alive when a third of the nodes were empty. Transfers to underloaded nodes are now exempt.

**Not built.** Replicas are still placed by number and size: a node can give away all its primaries, and a transfer copies nothing. A backup's cost of replication is not counted.
**Limit.** A node that stays saturated at the mean request rate gives nothing away. One that is saturated only with its full count can alternate between relief and the counts, at most every 15 s.
