# Gossip over TCP at a constant cost per node

**Problem.** SWIM picks random peers, which over TCP opens a connection to every node. Its "dead" messages also spread
across a healed split and evict nodes that are alive on the receiving side.

**Choice.**
- A node gossips only with its predecessor and successor on three hash rings. New entries are flooded there after 40 ms.
  Each neighbor is probed once a second, and the answer carries a root hash; a mismatch starts anti-entropy over 256 buckets.
- Only suspicion is gossiped. Each node derives death from its own timer, which stops while the node is paused. After a
  heal, the other side's verdicts are suspicions that their subjects refute.
- Each dead node gets about two pings a second from the whole cluster, so a split heals without seeds.
- Loads are derived from descriptors and primary hints instead of being gossiped, so an idle cluster changes no entry.

Random peers and Chord-style fingers were rejected without building them: connections grow with n and log n.

**Measured** on a simulated network with 0.2-2 ms of delay and no connection set-up time (`ScaleTest`, with
`-Dviewstamp.test.nodeCount=600`). Traffic includes heartbeats and excludes framing. CPU was not measured.

| Nodes | Groups | Idle messages/s per node | Idle bytes/s per node | Most peers of one node | A change reaches all |
|---|---|---|---|---|---|
| 60 | 300 | 105 | 1,993 | 25 | 140 ms |
| 600 | 3,000 | 109 | 2,086 | 33 | 220 ms |

After a 40 s split of 60 nodes into 25 and 35, in which at least 200 reconfigurations occurred, all nodes agreed and no
stale replica ran 300 ms after the heal (`GossipTest`). Real TCP adds the time to reconnect.

**Cost.** Every node holds every descriptor, and the entries of deleted groups and removed nodes are kept forever. A node
that is cut off alone probes only its current neighbors, so it marks the rest of a large cluster dead gradually.

## Why deleted entries are not collected

Nothing bounds how long a node stays away. One that returns with an old disk gossips the descriptor of a deleted group, and
only the deleted entry overrides it. Without that entry the group would exist again, and a group that a forced recovery
replaced was never sealed, so it could serve. A removed node would likewise count as active again.

| Option | Result |
|---|---|
| Expire entries after a period | Unsafe for a node that returns later |
| Collect once every known node has acknowledged | One dead node stops collection, and a disk restored from a copy has acknowledged nothing |
| Keep the entries, outside the table that periodic tasks scan | Chosen |

Three rounds of 5,000 creations and deletions (names of 17 characters) on a development cluster, whose three nodes share a
JVM and all hold the catalog, took the live heap from 43.0 MB to 64.1, 86.1 and 105.1 MB: 1.4 KB per namespace and node.
The catalog grew by 156 bytes per name. The cost of a removed node, two gossip entries, was not measured.

## A heal on a saturated machine

`split-heal` allows 3 s until every node's status shows agreement. The nodes' logs showed it after about 2 s, but single status calls took up to 3 s.
Each row is one run of seed 1513, so no single step's gain is established.

| Change, cumulative | Other load | Agreement (s) |
|---|---|---|
| None (530fbc6) | None | 4.5 |
| A young generation of at least 48 MB | Builds | 3.5 |
| A recovering replica executes in slices | Builds | 3.6, 3.5 |
| The client accepts the response to an attempt that has timed out | Tests on 6 cores | 4.5 |
| Cheaper client timers, fewer probes, flat requests (5f37e83) | None | 4.3 |
| Neighbors are probed in turn; no second attempt on the same connection | One or two cores | 3.1 |
| A loading slice ends after 10 ms | None | 3.3 |
| **At most five anti-entropy exchanges a second** (bb74263) | None | **2.5** |

The slow nodes were mostly on the small side. Each starts an exchange with every one of the 45 peers that reconnect, and would receive the same entries from all. I inferred
that from the code and from log times, not from a profile. I first blamed the replica loops of the restarted nodes; neither change to loading shortened the time.
