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
outliers. Delays above 1 s are outages and are not learned. A sync is reported as stalled after 2 s, an event loop after 1 s.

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
