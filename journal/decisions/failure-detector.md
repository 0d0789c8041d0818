# Failure detection between nodes that share a group

**Problem.** Failover after a pause must finish within 500 ms, yet pauses of 100 ms and more are normal with 60 JVMs on
one machine, and a message that wakes an idle core costs about 38 µs.

**Options.** Only the last was built; the other rates are arithmetic for 60 nodes and 300 groups.

| Option | Messages per node per second |
|---|---|
| Heartbeats to all 29 peers every 50 ms | 580 |
| The same every 100 ms | 290 |
| Every 100 ms from primaries' nodes to their backups' nodes, every second otherwise, with placement that prefers few peers | 105 measured, gossip included |

**Choice.** Heartbeats by subscription. Each one promises when the next follows, and the deadline derives from that
promise. Deriving the rate from the descriptors was rejected: during a view change the two sides disagree on the primary,
and a sender that slows down first would be suspected.

The timeout is max(400 ms, interval + 1.5 × the recent peak delay). The peak covers the peer's heartbeats and this node's
own timer, and halves every 30 s. A phi-accrual estimate from mean and variance was rejected because pauses are rare
outliers. Delays above 650 ms [are outages](../bugs/earlier-pause-delays-failover.md) and are not learned. A sync is reported as stalled after 2 s, an event loop after 1 s.

**Measured** on a simulated clock (`FailureDetectorTest`): a paused primary fails after 290-410 ms; ten minutes of random
pauses up to 280 ms on ten nodes cause no suspicion; neither do pauses that grow gradually to 600 ms.

**Cost.** A first pause above 300 ms can cause a view change, and recent delays above 200 ms lengthen the timeout beyond
400 ms. The false-suspicion rate on real JVMs was not measured for this entry; `ManagerSettings.failureTimeout` is the
parameter to tune.

The traffic probe's tolerance now follows a shorter peak; see [../experiments/failover-stages.md](../experiments/failover-stages.md#changes).

**A wrong guess: an overdue timer means a stuck loop.** In the first overloaded 60-node run, 26,410 of 27,433 verdicts were
stall reports and only 1,023 were heartbeat timeouts. Each moved a node's primaries to nodes that were just as busy. That run's
log did not separate disk stalls from loop stalls; I/O pressure was low shortly afterwards, so the loops are the likely source. A
loop now counts as stalled only while it also starts no task and reads no frame (`StallMeter`), and the log names which of the two
stalled. `scenarios.md` has the runs.

## Slow is not dead

**Problem.** A retransmission takes 200 ms, and a probe's deadline was 37 ms. It followed the delays of *other* nodes only, so that a starved primary could not raise its own timeout. With all primaries
on one node there was no other reference, and [packet loss changed views](../bugs/packet-loss-changes-views.md) again and again. Two exceptions had grown around that rule: a sum of successive stalls, and a timeout of 1 s that the health model granted to overloaded peers.

**Choice.** A starved node [reports itself](node-health.md#the-whole-process), so the suspect's own delays may count. Both exceptions are deleted.

- A probe waits twice the suspect's recent peak delay, less this node's own pauses. Delays above 350 ms are not learned: with them, a primary that paused for 1 s every 5 s cost its clients 500-1,000 ms each time, instead of 90-150.
- The replicas' traffic postpones the heartbeat timeout, by up to 3 s.
- A quorum of suspicions needs another member's from the last 60 ms. No message withdraws a suspicion, so two backups that missed the primary 400 ms apart had changed the view. A member that still suspects answers the other's suspicion, so this costs at most one hop and no new message.

`PacketLossTest`, new views of two groups in 60 s at 10% loss. Each row includes the earlier ones; the first row's three changes were not measured apart.

| Variant | Seeds | Views | `OverloadTest` with an exhausted packet rate: seeds with a view change |
|---|---|---|---|
| Before | 12 | 7-18 | About 5% |
| Traffic as a heartbeat, current suspicions, and a deadline of twice the last false suspicion | 12 | 1-8 | |
| Without the sum of stalls, which lossy links reached too | 12 | 0-4 | 3 of 48 |
| Not kept: 400 ms for a peer whose event rate surges | | | 3 of 48 |
| **Every delay of the suspect in place of its false suspicions** | 24 | 0-1 | 1 of 48 |

**Wrong guesses.** I expected the surge to precede the delay; the reported rate had hardly risen when the queue was already full. One late heartbeat did precede it. And learning only from false suspicions,
which seemed the cheapest for failover, needs one of them after each decay.

**A lost probe.** Traffic that was sent before a pause could arrive after the probe, cancel it, and leave the link counted as idle, so that only the heartbeat timeout remained. An unanswered probe is now repeated at the next gap.
