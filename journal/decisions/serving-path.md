# The path between a client and its group

**Problem.** At d79eefa only the primary served. Every view change moved all clients and watches of a namespace at once, and a
client had to find the new primary before it could send anything. About 20 classes guessed why a response was late, and
later rules cancelled earlier ones.

## Reads on a backup

A backup sends `GetCommitNumber` to the primary, and in a group of five to the other backups too. It answers the read once
the primary and f-1 backups have responded in its view, and it has executed up to the primary's commit number.

- **The waiting reads belong to no role** (`ReadBarriers`). A new role starts a new round for them, so a view change or a
  reconfiguration delays a read and ends no stream. After 1 s without a confirmation, the member ends its reads and streams.
- **A round carries a nonce of the role.** A backup that restarts by its watermark keeps its view and incarnation, and would
  otherwise accept the response to a round of its previous run.
- **Commit numbers are pushed only to backups that have read in the last 3 s**, as an empty Prepare, which needs no response.
  Pushing to all would add a packet per write and backup for streams that almost never exist there.
- A round of a group of five asks all members, not f. That is wasteful only on a path that clients leave within seconds.

## Forwarding

| Option | Verdict |
|---|---|
| The member keeps a forwarded write through a view change, and sends it to the new primary. | Not built. The member would repeat the client's retry logic, and must turn every later refusal into an unknown outcome. |
| **Each attempt is forwarded once.** At a view change the member answers "outcome unknown" with the new route. | Chosen. The client's retry waits in the member until the view has started, so its round trip overlaps the view change. A refusal always means what it says. |

Clients of the first release are still redirected. They get no route notices, so a backup that served them would keep them forever.

## The client

- **No search.** The call itself goes to the next member. A member of the first release refuses it with its route, which
  serves as the probe. `HeldProbes` is gone, so released clients poll during a failover again.
- **A ping precedes a duplicate.** The first design sent a late call to a second member at once. A slow sync would then
  duplicate every pending write, and a backup that waits for a view change would send its clients on to a third member, with
  a handshake each. A node answers a ping without its disk or its peers.
- **Earlier attempts stay open.** Abandoning them is simpler, but a primary whose responses take longer than the timeout
  would then never complete a call.
- **Streams move later than calls:** when the node is suspected and no longer the primary, or after 1 s.

The simulator found one defect in its first 600 seeds, twice. A watch stayed forever on a node whose group's loop was
stalled, because the connection's own loop answered the pings, and calls no longer take the streams with them. A stalled loop now
delays the response to a ping.

## Flow control

A response carries the time for which the node had the request, and the part of it spent in queues. The node cannot time
its socket buffers, so it adds the lateness of its last timer. One class, `CongestionWindow`, is used twice:

| Scope | Signal | Target | Below 16 |
|---|---|---|---|
| Connection | Round trip, minus the node's delay and the base round trip | 150 ms | An interval between batches |
| Reads, writes or opening streams of a namespace | The node's queue delay | 50 ms | Only after a refusal |

One window for both, driven by the node's whole delay, was rejected on paper: a disk with 150 ms syncs would hold a busy client to
16 writes per sync. The server keeps a quantum per group and iteration, with four free requests per connection, because
[overload.md](overload.md) measured those two effects. Allowances and `WriteGate` are gone. Shares per group were removed too, and
came back when a test showed that the many callers of one group could get every request of another refused.

## Detection

The failure detector polls, every 25 ms, whether a primary's node has sent replication traffic. When the traffic stops, or a
backup waits for a response, it probes the node's control loop.

- Probing the replica loop instead would report the busiest node of a saturated machine, whose successor is then as late.
- The timeout is two round trips, plus three times the recent peak delay of this node or of the median *other* peer, and at
  least 50 ms. With the suspect's own delays, a primary that runs 3 ms in every 150 would raise its own timeout.
- So collector pauses set the detection time. On five 4-core VMs with G1, a paused node was suspected after 243-313 ms.
- **Successive stalls add up.** With five nodes and 200 clients on two cores, a primary that ran 3 ms in every 150 was replaced only
  after about 20 s, and 42 calls failed. The simulator shows the same once every node has had one pause of 150 ms, because each single
  stall is then tolerated. With the sum, no call failed and the slowest took 2.3 s (one run each).
- **A peak from a node's first 30 s halves every 5 s instead of 30.** A view change needs both backups, and one that had restarted half a minute earlier
  waited for the heartbeat timeout. The second suspicion of a paused primary came after about 0.3-0.55 s in six runs, and after 0.13-0.18 s in three
  with the shorter half-life. The table below has the latencies. With 5 s for every peak, `mass-view-change` had two needless view changes.
  The limit to the start had none in one run; it was later [replaced](client-policy.md#what-remains).

## Sessions

- **Only late sessions are marked** after a view change, at 0.4 of the shortest TTL. If the previous primary did not get that far,
  all are marked as before, so short views still cannot keep a dead session alive. A view change now logs two entries instead of one per session.
- **Expiry is postponed instead of stopping the serving clock.** The clock and the marks are already logged, so the limit of 60 s is
  cumulative per session without further state.
- The evidence is a loop that is 100 ms late, a handshake of 500 ms, or a renewal whose client reports that it has tried for 500 ms.
  Late arrival alone was rejected as evidence: a client that renews lazily would postpone every expiry on its node.

## Results

### One hot namespace

Three 8-core VMs and one generator VM, TLS, one namespace with `forlane`'s mix: 2,400 workers and 8,700 ops/s. The primary is killed,
the next one paused and the third killed, 32 s apart, and each returns after 5 s. The variants ran side by side on six such clusters, and
rotated between them in three rounds. Figures are p99 over 5 s, in ms. No run failed an operation, expired a session or had a violation.

| Variant | Steady | First kill | Pause | Second kill |
|---|---|---|---|---|
| Only the primary serves (5899fcf) | 19, 24, 19 | 457, 651, 737 | 397, 573, 420 | 373, 489, 283 |
| Prefer the primary, half-life 30 s | 21, 28, 25, 47, 11 | 213, 328, 229, 285, 348 | 590, 561, 537, 324, 248 | 338, 200, 203, 98, 253 |
| Prefer the primary, half-life 5 s | 18, 20, 24, 10 | 340, 301, 317, 332 | 264, 202, 356, 172 | 262, 332, 255, 305 |
| Spread, half-life 30 s | 22 | 130 | 737 | 246 |
| Spread, half-life 5 s | 15, 10 | 127, 103 | 208, 170 | 189, 174 |
| Prefer, 30 s, with a longer ping timeout on a new member | 19 | 219 | 532 | 268 |
| Prefer, 30 s, idle clients reopen streams within 1 s | 120 | 219 | 758 | 240 |
| Both | 19 | 237 | 655 | 191 |

The last three show no gain and were removed. In the run whose logs were read, the new view started 80-170 ms after the signal.

**Spread is the best policy here.** It was a prototype in which each client prefers a random member, so a failure moves a third of
the clients. [client-policy.md](client-policy.md) has the policy that was built from it.

### 60 machines

`forlane` at 145,000 ops/s with TLS, on 60 VMs and 14 generator VMs; one run at ea96e63, before the last two changes to detection.
The steady p50 was 14 ms and the p99 55-60 ms. No session expired and no check failed.

| Fault | p99, ms | Target |
|---|---|---|
| Kill of the hottest primary; namespaces with a backup there | 782; 99 | 100; 50 |
| Pause, suspected after 104-136 ms; namespaces with a backup there | Not obtained; 258 | 200; 100 |
| Partition of one node | 586 | 200 |
| Loss of a zone | 289 | 200 |
| Return of the zone, worst 5 s | 440 | Twice the steady p99 |
| Return after the kill and the pause, worst 5 s | 81 and 78 | The same |
| Rolling restart of 6 of the 60 nodes, worst 5 s | 133 | The same |
| 1% packet loss; a slow disk | 87; 40 | |
| Power loss of all nodes | Full goodput after about 30 s, before handshakes were limited | 8 s |

The kill is slower than the 423 ms of d79eefa, which had other generators. It was detected within about 100 ms. One generator VM
had all clients of the hottest namespace, so it may be part of the remaining time; that was not confirmed.

## Defects that the simulator found

- A join or campaign whose first attempt had an unknown outcome, and whose retry was refused, could take effect although the call had failed
  (seed 700502763). The client now undoes it.
- The late renewals of a namespace without a majority postponed expiry in the node's other namespaces, so a dead worker stayed leader
  (seed 730069358). Only a renewal that the member can serve or forward now counts.

## Regressions

The full-size scenarios passed at 34dcaea. Their histories still have no violation, but they then exceeded time limits. [../experiments/recovery-time.md](../experiments/recovery-time.md#the-pause-goal-of-8-ms)
and [gossip.md](gossip.md#a-heal-on-a-saturated-machine) have the causes.

| Scenario, seed | Commit | Other load | Result |
|---|---|---|---|
| `mass-view-change` 1501 | Before 20fe1f9 was rebased | Builds | Passed |
| `mass-view-change` 1511 | 485d47a | Unit tests | Two other groups changed view |
| `mass-view-change` 1521 | With the short half-life only at the start | All tests | The last group served after 3.0 s; the limit is 2 s |
| `recovery-under-load` 1512 | 485d47a | None | Normal 6.8 s after a wipe, formerly 2.4 s; the limit is 5 s |
| `recovery-under-load` 1522 | As 1521 | All tests | 5.8 s; then stopped |
| `split-heal` 1513 | 485d47a | None | Agreement after 4.7 s; the limit is 3 s |

Saturated `capacity` is 18-32% below d79eefa. The collector's options explain part of that. In three alternating pairs at 485d47a, the former options gave
677,000, 1,096,000 and 1,081,000 ops/s, and the current ones 979,000, 952,000 and 939,000. Those runs had 5-16 view changes, which were not attributed to
the balancer or to false suspicions. The gain of a request turn of 128 instead of 4 is not measured.

At 4832e2b, 2 of 100,000 simulator seeds made no progress while one member's thread was stalled.

- In 740013963 a backup never joined a view change. The view change was not the cause. The backup had read the Hello of its primary's
  process from before an upgrade after that of the new process, recorded feature level 1, and dropped the primary's messages from then on. The stall
  only removed the other backup. Each open connection now records its level again whenever it acknowledges frames.
- In 740069025 a watch stayed on a stalled loop. That loop delayed the responses to pings, but a client sends none while another namespace on
  the connection gets responses. `StalledLoopMonitor` replaces the delay: it closes the connections that use a loop which has started no task for 2 s.
