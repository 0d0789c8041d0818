# Scale on separate machines

**Problem.** At 3c32644, four times the load of `forlane` on 60 VMs collapsed to 217,000 ops/s and expired 98,745 sessions, and at ten
times the generators aborted. The cause was not known.

**Result.** The bottleneck is the VMs' packet rate, and the collapse past it was the client's own feedback. Four times the load now runs
without a failed operation or an expired session.
**Ten times the load is still missed, and with one client per worker and default settings, 60 nodes still collapse.**
[earlier-figures.md](earlier-figures.md#scale) has the figures.

Every figure is one run, on VMs whose processors differ by up to a factor of 2, so only large differences mean anything.

## The bottleneck

All traffic of a VM passes through one single-threaded, user-space tunnel process. It uses a whole core at 90,000-130,000 packets/s, sent
plus received, however many cores the VM has. So larger VMs do not help: with one node per VM, the median VM never used more than 4.3 of its 6 cores.

| 60 nodes at 0decd3d | ops/s | Packets/s at all nodes | Of these, between nodes | Median tunnel (cores) | Replica loops, WAL (cores in all) | Generator loops (cores) |
|---|---|---|---|---|---|---|
| `forlane` | 145,000 | 1.47 M | 65% | 0.57 | 36, 10 | 12 |
| 400,000 sessions, one client per worker | 289,000 | 4.05 M | 63% | 0.76, and 0.97 on the busiest | 60, 10 | 33 |
| The same with `--event-loops 2` instead of 4 | 290,000 | 3.61 M | 61% | 0.74, and 0.88 | 45, 9 | 33 |
| 400,000 sessions, shared clients | 1,369,000 | 5.63 M | 77% | 0.97 | 86, 13 | 48 |

**Roofline.** `forlane` costs the nodes 10 packets per operation, as neither a client's connection, with 4 requests a second, nor one of a
node's 236 replication connections has anything to batch. Ten times that is 14.7 M packets/s, and 60 tunnels carry about 6 M. The
target therefore needs 2.5 times fewer packets per operation. In the last row the nodes are at 94% of the tunnels' rate, while their loops
use 86 of 240 cores.

A packet between two nodes counts at both. Those packets grow with the number of peers: with shared clients and 29,000 ops/s per node, a
node handles 51,000 packets/s in a cluster of 3, 67,000 of 6, 94,000 of 15 and 98,000 of 30, where the tunnel limits it. This is why the
rate at a p99 of 500 ms stops growing at 15 nodes.

## The collapse

One generator with 20,000 sessions on 3 nodes reproduces it: its tunnel carries about 30,000 ops/s, and it steps from 24,000 to 60,000
and back to 12,000. A lost packet stalls a connection for at least 200 ms, the client probed the backups after 100 ms and every 60 ms from
then on, and each probe could open a connection. With 2,600 new connections a second, the link stayed saturated after the load fell.

| Client | Failed operations | Expired sessions |
|---|---|---|
| *With a step to 30,000 first; 1.7 million operations* | | |
| Unchanged | 357,514 | 17,374 |
| Slower probe rounds only | 204,488 | 10,275 |
| `SendPacer` only | 334,496 | 11,430 |
| Both | 33,093 | 1,568 |
| *Straight to 60,000; 1.4 million operations* | | |
| Unchanged | 701,865; 608,000 | 16,047; not collected |
| Pacer and renewal timeout, with probes that poll | 531,000 | Not collected |
| Pacer and held probes | 15,515; 59,101; 103,720 | 1,805; 3,014; 4,954 |
| All three | 0; 9,208; 14,489; 61,519 | 0; 2,196; 2,360; 4,791 |
| *The same for 10 s longer; 1.8 million operations* | | |
| Held probes only | 345,689 | 12,487 |

- **Held probes** (`HeldProbes`) replaced the slower rounds, which delayed a failover. A member answers when its view changes, or after 1 s.
- **`SendPacer`** batches a connection's calls after repeated stalls. It trades latency, up to 2 s, for packets. Its first version slowed
  a sequential caller of a slow node, so a call that follows an answer is now sent at once. It also made the client shed every held call
  for a long time after one long stall, so nothing is shed while it paces. After an overload, a p99 above 1 s lasts at least 15 s.
- **`RenewalTimeout`.** Some connections failed calls for 20 s after the losses had ended. The guess was BBR's rate estimate. `ss` showed
  retransmission timeouts of 8 s instead, while watch events kept arriving, so no ping was ever sent. The gain in failed operations is
  visible above; the one in sessions is within the noise. A longer ping timeout alone gained nothing.

Three nodes hide the cost of connections, as a client is connected to all of them anyway. With those three changes, 60 nodes still collapsed
at 2.6 times the load, opening 360,000 connections a second. So the first probe now waits 250 ms, and `LookupBackoff` spaces look-up
connections. These two were measured only together, on 15 nodes with 100,000 sessions, in steps up to the target's 24,000 ops/s per node:

| Variant | Failed of 8.5 million | False suspicions | p99 at the last step |
|---|---|---|---|
| Batches at most 1 s apart | 3,349 | 123 | 5.5 s |
| The same without `RenewalTimeout` | 82 | 128 | 4.0 s |
| Batches at most 2 s apart, and a stall is 80 ms instead of 190 | 0 | 18 | 2.4 s |
| **Kept:** 2 s and 190 ms; other steps, 10.2 million operations, 49 sessions expired | 178 | Not counted | 2.7 s |

All reached the full rate. 80 ms was not kept, because two collector pauses of a healthy node would then delay calls by hundreds of
milliseconds; that cost was not measured.

### The tests that changed with the client

A second reader compared each with its earlier form, and found five less strict.

| Test | Verdict |
|---|---|
| The predecessor of `RoutingTest.silentPrimaryIsLeftAfterAnUnansweredPing` | **Less strict:** it allowed 7 probes in 51 ms, where it had allowed 7 in 201 ms. It now allows 2. The 63 ms in place of 60 stay, as a round is a quarter of the silence timeout; `CongestionTest` allows no delay after a held probe. |
| `RoutingTest`'s case of the probes for a slow primary, which e04ab5dc removed | **Less strict:** the slow answer took twice as long, but the wait without probes after it did not, and the third member was checked 650 ms before its first probe. The wait is 4/3 of the answer's again, and the check is 1 ms before the probe is due. |
| The predecessor of `RoutingTest.pausesCauseDuplicatesOnlyUntilTheirLengthIsKnown`, and `failureOfANodeIsRememberedForOtherNamespaces` | As strict: each delay is on the same side of the new timeout as before. |
| `ElectionTest.retriedRenewalCountsFromItsFirstSend`, `grantAfterTheDeadlineWaitsForARenewal` | **Less strict:** the checks of the leadership were unchanged, but any number of requests on replaced connections was discarded unchecked. Both now list them. |
| `ShardSetTest.shardLostAtTheDeadlineReturnsOnlyWithANewToken` | **Less strict** in the same way, and it allowed the resignation 1 s more, which the client does not need. It is due at the deadline again. |

## What remains on 60 nodes

| 400,000 sessions, one client per worker, in steps from 290,000 to 1,450,000 ops/s | Goodput at the last rate | Expired sessions | New connections/s, at most | View numbers |
|---|---|---|---|---|
| Default, 4 event loops; 65 s, 38 of 40 generators reported | 95,000-450,000 | 355,092 | 300,000 | 41,497 |
| `--event-loops 2`; 45 s | 1,261,000-1,442,000 | 44,356 | 60,000 | 5,840 |
| Not committed: handshake and ping timeouts of 20 s, no `RenewalTimeout`, a stall is 80 ms; 45 s, 39 reported | 1,212,000-1,428,000 | 673 | 19,000 | 13,923 |

**So the remaining collapse is still the client's.** The last row suggests that it replaces connections that are only slow, which
`RenewalTimeout` makes more frequent. Its four changes were not separated. As constants they cannot be kept: a half-open connection would
outlast a session, and the 3-node runs gained from the opposite.

On 15 nodes the sender's queue of 2,000 packets overflows, which bounds the delay. On 30 and 60 it hardly ever does, and yet TCP
retransmits up to 600,000 segments a second, so packets wait or are dropped inside the tunnels; which of the two was not measured.
Heartbeats share that path, so nodes suspect each other, and each view change moves thousands of clients to new connections.

**Not tried,** in the order of the expected gain: connection and renewal timeouts that grow with the measured delay; one replication connection per pair of nodes instead of one per loop, or a pacer on those
connections, since they carry most packets and nothing slows them; placement by
load, since the busiest node saturates first; and a limit on view changes while many nodes look silent.

## Driving several machines

The earlier runs started apart, asked a loaded cluster for its status, and could not combine percentiles. `bench` now has `--part`,
`--start-at`, `--rate-factors` and `--latency-log`. A namespace stays on one machine, so one clock orders its history. The cost is that a
worker becomes one client per part, so the runs with one client per worker at 4 and 10 times the load use 40 independent workloads of 75
namespaces, which have less skew. A single Zipf distribution would put 25,000 connections on one node, above its limit of 16,384.

## 600 nodes

Ten nodes per VM, compiled with C1 only. The idle figures are from 3c32644, on 4 cores, beside a second cluster of one node per VM.

| Idle, without sessions | 60 nodes, 300 namespaces | 600 nodes, 3,000 namespaces |
|---|---|---|
| CPU per node, mean of 60 over 20 s | 4.2% of a core | 4.6% |
| Bytes sent per node and second, median | 4,960 | 5,170 |
| Connections per node, median | 68 | 80 |
| RSS, median | 123 MB | 134 MB |

Under the load of `forlane`, the median VM used 3.9 of 6 cores, and the control loops 2.9% of a core per node. Nodes logged 7 false
suspicions in the measured 30 s, and 398 during the set-up. The first node declared the killed one dead after 4.2 s, and all
599 knew within 0.5 s more. An earlier run with a warm-up of 15 s instead of 60 had 1,057 view numbers, without a failed operation.

## With the new serving path

5f37e83 ran on nodes with 4 cores instead of 6, and with TLS, so its rows in [earlier-figures.md](earlier-figures.md#published-with-020-and-030) are no direct comparison. Four times the load had a p99 of 664 ms, formerly 1.8-2.8 s.
At ten times, the ten generators whose logs were written kept about 85% of their rate, but 1,647 of the 90,000 sessions of the nine that reported expired. Over 1% of operations failed at a fifth
of that rate already, and the one generator whose summary was read ran 2 s late. The other 31 did not report in time, so these figures may flatter. Nothing was profiled.
With 600 nodes, status surveys were incomplete, so that run has neither a failover p99 nor a count of view changes.
