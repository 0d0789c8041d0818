# How a read is confirmed

**Problem.** A primary may answer a read only while no later view has started. `forlane` has five reads per write, so the proof of this
is most of the traffic between nodes.

| Design | Description |
|---|---|
| **f backups** | A round goes to f backups in a fixed order. A slow one delays reads until the round is overdue, 20-40 ms later, and then moves to the end. |
| All backups (`all`) | A round goes to all 2f, and the first f answers count. |
| Fastest f (`fastest`) | Every 200 ms one round goes to all, and the order of the answers ranks the backups. |
| One round at a time (`serial`) | f backups, but a group's next round waits until the last is confirmed. |
| Leases (`lease`) | VRR section 6.3.1. A confirmed round lets the primary answer alone for 100 ms from the round's start, and a read in the second half renews it. Every new primary waits 110 ms before it serves, which needs no state on the backups. |

## Measurements

[comparison-method.md](comparison-method.md) has the set-up.

| Workload | Design | Cores | Read p50 (ms) | Read p99 (ms) | TCP segments/s |
|---|---|---|---|---|---|
| `forlane` | **f backups** | 18.5 (18.4-19.9) | 10.5 (8.0-23.9) | 57 (39-178) | 750,000 |
| | All backups | 19.2 (18.8-19.4) | 10.5 (7.7-15.9) | 54 (36-111) | 817,000 |
| | Fastest f | 18.5 (17.9-18.7) | 9.3 (9.2-15.8) | 52 (43-112) | 752,000 |
| | One round at a time | 18.1 (17.8-18.5) | 9.5 (9.0-14.1) | 47 (34-86) | 750,000 |
| | Leases | 17.3 (16.7-17.9) | 4.1 (3.1-7.4) | 38 (25-62) | 664,000 |
| `capacity` | **f backups** | 9.6 (9.5-9.7) | 3.0 (2.7-3.0) | 9.4 (8.8-10.3) | 350,000 |
| | All backups | 9.4 (9.0-9.5) | 3.0 (2.6-3.7) | 10.6 (5.3-120) | 330,000 |
| | Fastest f | 9.4 (9.2-9.5) | 2.7 (2.6-3.1) | 9.0 (8.2-17.1) | 354,000 |
| | One round at a time | 9.3 (9.2-9.4) | 3.1 (3.0-3.6) | 8.0 (6.9-9.7) | 373,000 |
| | Leases | 9.6 (9.4-9.8) | 1.2 (1.1-1.3) | 4.9 (4.3-7.2) | 397,000 |
| `forlane-small` | **f backups** | 3.6 (3.4-4.1) | 0.83 (0.69-1.43) | 4.0 (3.0-17.1) | 103,000 |
| | All backups | 4.0 (3.6-4.1) | 0.89 (0.66-1.20) | 4.2 (2.5-12.5) | 127,000 |
| | Fastest f | 3.5 (3.5-3.9) | 0.83 (0.71-1.08) | 6.3 (2.9-6.8) | 104,000 |
| | One round at a time | 3.5 (3.4-4.0) | 0.76 (0.72-1.34) | 5.4 (3.6-18.9) | 103,000 |
| | Leases | 2.9 (2.9-3.2) | 0.46 (0.44-0.54) | 2.9 (2.4-5.5) | 71,000 |

An earlier comparison, one run each while `forlane` still saturated the machine, gave a read p50 of 164 ms with f backups and 158 ms with all.

## Choice

f backups stay. The others are in bee5795, and 1ad0b53 removes them.

- **All backups** costs 9% more segments on `forlane` and 23% more on `forlane-small`, for no lower latency.
- **Fastest f** changes nothing on loopback. It should win where backups are at unequal distances, which was not measured.
- **One round at a time** saves about 2% of the CPU time, but a read can wait for two round trips, which matters on a real network.
- **Leases are the fastest for reads:** they cut the p50 by 45-60%, and CPU time by 7% on `forlane` and 18% on `forlane-small`. They lose
  overall for three reasons.
  1. Every view change, planned transfer and reconfiguration takes at least 110 ms, and the target for a whole failover is 100 ms.
  2. A read is then correct only if clock rates differ by under 10% and no clock stops, as that of a suspended VM can.
  3. A flag per node is unsafe: a new primary without it does not wait for its predecessor's lease, as would happen in the rolling
     restart that sets the flag. A safe switch is a replicated setting of the namespace, which every later primary finds in its state.
     That needs a new log entry and snapshot field, and was not built. The prototype never ran under faults.

  They are worth building for read-heavy namespaces whose members are milliseconds apart.

**A wrong guess:** that read rounds are nearly half of the messages of `forlane`, as they are without batching. Leases remove only 11% of
its segments, because a busy loop already sends the rounds of many reads in one write. The clients' connections carry most of the rest.

## One round per peer

2e173b2 let all primaries of a loop share one round per peer, and a later commit removed it again.

The reply carried a version that changed with each run of the peer, and with the epoch, view or crash vector of any of its replicas. A backup's ordinary
confirmation between two replies with equal versions, on one connection, still held at the second. The primary's node therefore reused it, and asked the backup itself
after any change. The replication protocol needed no new message, and released nodes got none. At most two rounds were in flight per link. Reads on backups kept their own rounds,
as they need each group's commit number. The design passed 3,000 simulator seeds and a rolling upgrade, and a scripted test caught a version that did not change.

| Three nodes with one loop each, on 8-core VMs; three alternating runs or steps | Per group | Per peer |
|---|---|---|
| `capacity`, saturated on one core per node, 100 namespaces (thousands of ops/s) | 259, 276, 297 | 271, 289, 284 |
| The same with 300 namespaces | 190, 204, 184 | 194, 165, 165 |
| `capacity` at 160,000 ops/s (CPU µs per operation) | 20.0, 19.6, 19.7 | 19.0, 20.0, 20.2 |
| [Separate clients](../experiments/separate-clients.md) at 24,000 ops/s (CPU µs per operation) | 130, 130, 131 | 127, 126, 129 |
| `capacity` at 15,000 ops/s on two VMs: packets that one node sends per operation | 0.70, 0.74, 0.72 | 0.60, 0.62, 0.62 |
| The read p50 there (ms) | 4.7, 4.1, 4.2 | 4.7, 4.7, 4.4 |

A prototype had gained 23%, which this did not reproduce. The rounds of all groups already share one write, and the groups still had to process their confirmations.
The saving in packets came from the limit alone: with four rounds in flight it was 6%, and without a limit there was none. That did not justify a second proof of a view.

Both ideas were built later in another form: see [read-leases.md](read-leases.md) and [shared-reads.md](shared-reads.md).
