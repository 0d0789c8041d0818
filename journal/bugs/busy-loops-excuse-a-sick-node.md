# Busy event loops excused a sick node

**Symptom.** `bench fleet-small --warm-up 35 --outage 9 --faults sick-node` lets one node run for 2 ms of every 62. At a TTL of 2 s, live workers lost 0, 968 and 15,744 grants in three runs.

## The first fix, which was not enough

A late link probe counted against a peer unless the loop at either end used over 60% of a core. With thousands of connections, healthy loops use 80%, so every observer excused its peers.
The observer's load then excused a delay only if its own loop was late too, and the Java client duplicated a late renewal sooner. That was found by reading, and the 15,744 followed it.

That round also made the interval of the probes random: at multiples of 100 ms they all arrived just before a node with that period ran, as one under a CPU quota does.

## The trace

A throwaway patch logged the attempts of each slow renewal, and each extension of a failure timeout. This full-size run of the old code lost no grant, but its slowest renewal took 1,042 of the 1,130 ms that it has.

| Seconds | Event |
|---|---|
| 0 | A traffic probe times out on one observer. The next heartbeat, 15 ms later, withdraws that: the starved node's control loop needs little CPU time. |
| 0.6 | An observer **extends** the node's timeouts to 1 s. The node's last probe response says that its loop is saturated, and that loop cannot send another. |
| 3.8 | The sick verdict |

So the primaries moved only if the short suspicions of two backups happened to overlap, before the extension. The runs that lost grants were not traced. `StarvedNodeTest` reproduces the loss once all nodes have a collector's pauses, which make traffic probes tolerant:
the old code lost 10 to 30 of 90 grants in 8 of 12 runs. With a lighter load and no pauses it lost none.

The same traces showed two more defects:

- **A client's timeouts for a member grow with that member's own delays.** Calls waited for a starved backup until the fault ended, 4 s after its verdict. Its redirects came from the starved loop.
- **One late sample extended the timeouts for 3 s.** A one-way link fault 1.3 s after a pause of the machine took 1 s to detect, and cost 1,991 grants at 15% of the size.

## Fix

The old rule is gone; [the health model](../decisions/node-health.md#overloaded-or-starved) has its replacement and the thresholds that failed. A starved node reports that in its heartbeats and counts as failed.
The other members name it in their route notices. Without a surge of load, only two late samples in a row extend a timeout.

| `fleet-small`, sick node for 9 s | Before, one run | After, three faults |
|---|---|---|
| From the first probe timeout until the node counts as failed for good (s) | Never | 0.13, 0.14, 0.26 |
| Until the verdict (s) | 3.8 | 1.7, 1.8, 2.1 |
| Failover p99 (ms) | 1,431 | 421, 296, 685 |
| Slowest renewal (ms) | 1,042 | 572, 523, over 1,000 |
| Lost grants | 0 | 0, 0, 0 |

The last fault came 12 s after a rolling restart. At 15% of the size, the failover p99 fell from 4,194 to 395 ms. The three changes were not measured apart.
[Later runs](../experiments/fleet-small.md) have the final thresholds: four such faults lost no grant, and the one after a rolling restart lost 176.

**What did not help.** After a view change a backup refuses the renewals that it has forwarded, and also those that it forwarded to the new primary earlier in the same iteration. I made it repeat the former and keep the latter.
The least remaining validity in 16 simulated starvations changed in four, by -151 to +142 ms, so that was not kept.

**What remains.** A loop that keeps over a tenth of a core gets only the verdict, which is too late for a TTL of 2 s. And no message withdraws a suspicion, so two separate gaps within 500 ms cause a view change. Discarding suspicions when the
primary is heard did not prevent that, because they can arrive later. Both are [known issues](../../docs/reference/known-issues.md).
