# One health model for sick nodes and links

**Problem.** Clean kills and partitions were handled, and slow machines were not. With five nodes and 20 namespaces:

| Fault | Before |
|---|---|
| One node runs for 2 ms in every 62 | It kept its primaries for the whole fault, at a p99 of 1-10 s |
| One node's outgoing link falls to 10 Mbit/s | The same |
| The link between a primary and one backup is cut | The group had no fault tolerance although two nodes were spare, and `status` showed health |
| A node is down for 100 of 114 s, in five outages | It kept every replica |

"Impaired" came from delays that a node reported about itself, and only kept further primaries from it. A node cannot see its own slow link.

## Design

1. **Observe.** Each node probes the replication connections to its peers twice a second, and ten times a second after a slow sample. The response takes the peer's own replication
   connection, so a round trip has both send queues and both event loops. Heartbeats carry the duration of the last sync. Outages come from the failure detector.
2. **Complain.** A delay is compared with the median of the observer's other peers. A leaky score turns 1.2 s of slow samples into a complaint, which goes into the observer's member entry.
   Its stage is active, lasting (the faults add up to the replacement timeout) or probation.
3. **Judge.** Verdicts are a pure function of the gossiped complaints. A node is sick if most of its observers, and at least two, complain. Complaints of such nodes are then ignored. A link is
   faulty if both ends complain. There is no verdict unless the sick and failed nodes are a minority.
4. **Act.** Backups suspect a primary without a healthy quorum. A sick backup redirects its clients. The repair planner replaces members with lasting verdicts. The balancer avoids probation.

The work grows with the peers, not with the groups. Only a change of a verdict visits the groups, once.

## Options

Only the chosen ones were built, except where a row has a result.

| Question | Option | Verdict |
|---|---|---|
| The signal | Round trips of heartbeats | They have a quiet connection and their own loop, so they miss a full send queue, a stuck replica loop and a path that drops only large packets. |
| | Acknowledgement delay and lag in each group | Needs load, and state in each group. |
| | **Probes on the replication connections** | Chosen. They stay on a connection while it is slow, since one can carry all the traffic. |
| Who decides | The subject, from accusations in heartbeats | A flapping node forgets at each start, and no node would know how many others are sick. |
| | **Every node, from gossip** | Chosen. Complaints change rarely, and a node publishes at most twice a second. |
| Who moves the primary | The sick node, by transfers | Needs CPU time and bandwidth on the node that lacks them. |
| | **Its backups, by suspicion** | Chosen. It is one more condition in `Backup`, and a view change already needs a quorum of suspicions. |
| How clients leave | A flag in the route | Every client would need the policy. |
| | **`NOT_PRIMARY` for 300 ms in each 4 s** | Chosen. A client that reaches no other member persists and is served. Renewals are never refused. |
| A cut link without a spare node | Move the primary to the third member | It restores a third copy, but tolerates the same failures: the group depends on that member either way. Not built. |
| Distance | Absolute round trips | A remote zone would be sick for ever. The minimum since the peer's start is subtracted. |

## Results

Five real nodes and their clients on four cores of a machine with a load average of 20-80, so latencies are only indicative. One run of each.
Twenty namespaces had 20 gets and 20 puts of 10 KB per second each. The figures are the slowest put of each second, in ms, in the four namespaces that the faulty node led.

| Fault | Before it | Second 1 | 2 | 3 | 4 | 5 | 6-12 | Primaries had moved after |
|---|---|---|---|---|---|---|---|---|
| Runs for 2 ms in every 62 | 29 | 358 | 392 | 22 | 445 | 21 | 7-13 | At most 4.5 s; earlier status calls timed out |
| Sends at 10 Mbit/s | 13 | 371 | 656 | 17 | 34 | 15 | 7-12 | At most 2.2 s |
| Syncs take 200 ms | 15 | 12 | 164 | 24 | 30 | 35 | 15-115 | At most 2.2 s |

No call failed, and no grant was lost. The cause of the 445 ms in the first row was not traced; that run had six views for four primaries. A slow disk of the primary alone costs no latency, since the backups form a quorum,
so there the move is the only disturbance. The backup behind a cut link was replaced between 30 and 60 s, and the flapping node lost its 12 replicas in its second outage.

## What failed

- **An overloaded primary looked sick.** I expected CPU time to tell the two apart: a loop that uses most of a core is excused. But `OverloadTest` with an exhausted packet rate then had two view changes,
  because that primary is slow with an idle CPU. A delay is now also excused if the node's event rate exceeds 1.5 times both the median peer's and the rate that it has sustained promptly. The second term alone would excuse a bad link that gets its first load,
  and the first alone a starved node with the hottest namespace.
- **A repaired link was used again.** Once no group had both ends, they stopped watching each other, the complaint ended, and the balancer paired them again. A node now keeps watching those that it complains about.
- **A slow disk took over 3 s,** because slow heartbeats come once a second. A node whose last sync exceeded 50 ms now sends three a second.
- **Ignoring a new process's samples for 10 s** raced with the balancer, which waits as long. The samples now count at once and hold the balancer back; only the complaint waits.
- **A short hold is not enough for trust.** A node with a narrow link is healthy as soon as it has no primaries. Hence a verdict that ends in seconds, and a probation of minutes.

## Overloaded or starved

The excuse by CPU time [cost grants](../bugs/busy-loops-excuse-a-sick-node.md), and its threshold of 60% also condemned nodes that were merely busy. On [30 saturated machines](../experiments/fleet-on-machines.md), whose loops ran for 38% of the time,
15 nodes got a verdict in turn. Probation left them almost no primaries, and the goodput was 156,000 of 300,000 operations/s.

`LoadMonitor` replaces that rule. The control loop samples each replica loop's timer delay and CPU time every 50 ms, and heartbeats carry the result. The reference is the loop's share of a core while it was prompt, or the median peer's if that is higher.

| A late loop gets | Meaning | Effect |
|---|---|---|
| At least half the reference, and a quarter of a core | Busy | Excuses probe delays of up to four times its own delay. So a prompt loop no longer excuses a congested link. |
| Less | Sick | A verdict after about 1.7 s |
| Under a sixth of the reference and a tenth of a core, in three more samples than not | Starved, once it is 150 ms late and three times as late as the median peer | Failed at once. A group without another quorum still uses it, as with a slow disk. |

| Threshold for starved | Result |
|---|---|
| Half the reference and a quarter of a core, in three consecutive samples | A simulated loop with 37% instead of 85% was 570 ms late, and lost 20 of 90 grants. |
| Half the reference alone | No loss in 60 simulations. But the 30 machines had **3,988 reports in four minutes,** and a goodput of 180,000. I had taken the guard by the peers' delay for enough. |
| That, and a tenth of a core | No report there, one verdict, and 299,000. Eight nodes on four cores still had 5 to 10 reports each in 2.5 minutes. |
| **A sixth of the reference, and a tenth of a core** | The same for loops above 60%. It was not measured on the eight nodes. |

A false failure moves all primaries of a node, and an overload has many of them. So the first row's loss is a known issue. Comparing the CPU time of the whole process should tell a node's own collector and compilers from starvation; that was not built.

Two rules end the verdicts that move from node to node. Neither was measured by itself on machines.

- **No verdict or probation holds while more than two nodes, and more than a tenth, are on probation.** With 15 of 30 test nodes slow in turn, at most five get one. Counting them toward the minority would have allowed 14.
- **An observer does not complain while its median peer is over 100 ms late.** When all links become slow, the primary's are the most congested, and so are its successor's. The test of that failed on 3 of 20 seeds with the old model, and now on none.

Verdicts were derived from all complaints ten times a second, which took 27% of the control loop with 60 nodes. They are now derived when a complaint or a failure changes, and every 2 s. That was not profiled again with 60 nodes.

**Clients.** A starved loop cannot redirect in time, so the flag in the route that the options above reject was added after all: `sick_nodes`, in the notices of the other members. Capping a client's timeouts instead would multiply its
duplicates in an overload, and comparing two members needs samples from an idle standby connection.

## The whole process

The rule above found a [starved node beside cold peers](../bugs/starved-node-after-restart.md) only after a second, since it had to be three times as late as they were. It also missed a node with a third of its CPU time.
One quantity replaces its four thresholds. A *deficit* grows while the loops are late and the process gets under half of the CPU time that the loops usually use, and falls otherwise. At 160 ms the node is starved, unless half of its peers have a deficit too.
From a delay of 150 ms on, the reference is at least the median peer's share: a lightly loaded node that kept half of its own had fallen 2 s behind. Below a quarter of a core, the limit stays at a sixth. The collector and the compilers belong to the process, so they no longer look like starvation.

| Variant | `StarvedNodeTest` with 2 ms in 62: seeds that lose a grant | Elsewhere |
|---|---|---|
| The earlier rule, with the probes' sum of stalls | 2 of 25 | With a third of the CPU time, five runs in six lost grants |
| A deficit of 200 ms per loop, with a credit for other threads | 2 of 10, 5 of 20 | The starved control loop misses samples, and each counted for at most 75 ms |
| 160 ms, longer samples, and full growth below a quarter | 4 of 30; 0 of 30 once Java renewed at a fixed rate | **30 machines: 5 reports while clients connected, and 12 nodes within 2 s when the load stopped** |
| **The same for the whole process** | 1 of 20 | With a third of the CPU time, none of 16 runs lost a grant |

On those machines a loop waits for a core as long as it runs, and the process's CPU time rose in most of these reports. Each moved 345 mostly idle primaries, whose gossip gave the other control loops long tasks. Those presumably counted as pauses, and spread the reports.
Idle groups now wait 3 s for a starved node. The seeds that still lose a grant were traced to view changes of 0.5 s on saturated survivors, whose simulated CPU is 100 times too slow.

**Saturation** is the opposite finding: the usual CPU time, and none to spare. It excuses a node's response delays, because bounded iterations keep a loop prompt while its queues grow, and it keeps optional moves away.

**Equal losses.** A busy connection meets more losses than an idle one, so at 10% loss the primary was sick in 6 of 6 seeds, even when compared with the peak of the others' averages. The reference is now the peak of their samples, and all peers are probed
ten times a second before a complaint. No seed of 24 then had a verdict. The cost: after a stall of the observer, or on a jittery network, a verdict needs longer or a larger delay.

**Idle groups** keep a sick primary until their next message, or until the replacement timeout. A verdict had moved 390 primaries, and the balancer moved them back.


- A slow CPU that is fully used, as after thermal throttling, counts as overload and not as sickness. It gives away primaries only if its request rate is above the mean.
- A load that rises slowly to saturation without using a core can cause a verdict. The successor must not be on probation, so the primary moves at most once to each member per probation.
- While many nodes are on probation, a node that stays slow keeps its primaries, unless it is starved.
- One stall of a successor no longer made a view change skip it, until [that was restored](../bugs/failover-ignores-one-stall.md).
- Lag is no signal of its own: a backup lags because its link, loop or disk is slow, which are measured.
