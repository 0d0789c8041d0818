# Where the time goes in `fleet`

**Question.** At the full size of `fleet`, with generators that are not saturated: how long does each phase take beside the hardware's limit, where does the nodes' time go, and why are the last
ones last? And were the 394 watch violations of the [earlier runs](fleet-on-machines.md) wrong answers?

**Why more machines.** The workload fixes 30 nodes of 4 cores, and its generators need more cores than the nodes. A zone's loss and unsynced writes do not exist on one machine.

## Method

30 nodes of 4 cores in three zones used TLS. 40 generators had 4 cores, except 8 for that of the largest set, and the 5,000 routers had four machines of their own. All are VMs on shared hosts, whose
processors differ by up to a factor of 2. Their traffic passes through one user-space tunnel each. Their limit of 20,000 file descriptors per process could not be raised. Every figure is one run.

```sh
bin/viewstamp-test bench FILE --endpoints LIST --credentials DIR --part I/40 --start-at TIME --json --output-directory DIR \
  --warm-up 60s --duration 540s --rate-factors 1,1,1,1,1,1,1,1,1,1,1,3,1,1,1,1,1,1 --deploy-at-step 3
```

`FILE` is `{"base": "fleet", "router_count": 0}`, and the routers are `RouterMain`. Every machine sampled `/proc/stat`, each thread's `schedstat`, the pressure files, `diskstats` and the TCP counters
each second. The nodes also logged their collections, and were asked for their metrics every 5 s. Four of them ran JFR and `perf`.

| Share of the nodes' cores | Counted as |
|---|---|
| Computing | The JVM's threads, less the next two rows' |
| Sending | The tunnel, interrupts, kernel workers, and the event loops' system time |
| Disk | The WAL and checkpoint threads, and `iowait` |
| Stolen | Steal time. It rises with the packet rate, from 0.1 to 0.5 cores, so most of it is probably the host's work for those packets. |

## The limit

| Quantity | Limit | Count |
|---|---|---|
| Packets of a node | 57,000/s, of the 100,000 that a tunnel carries | 15,000 requests/s with a response and an acknowledgement each, 1,700 watch events with one, and 174 peer links that write 25 times a second |
| Cores of a node | 1.5 of 4 | 20 µs per packet outside the JVM, as measured here, and 23 µs per request or event for a bare Netty server with TLS |
| Rate | 680,000 ops/s | The tunnels' packets. **A threefold overload exceeds this hardware.** |
| A read or write | 4 ms | Two round trips of 2 ms |
| Start | 13 s | Each node writes 1.1 GB twice at 220 MB/s, its best second; 200,000 handshakes of 1.7 ms on 120 cores |
| Deploy | 60 s | The workload's schedule |
| A kill, a sick node or a zone's loss | 0.1 s | A failure timeout and a view change; each client has a standby connection |
| Power loss | 5 s | 1.5 s for the JVM, 2 GB at 960 MB/s, and 100,000 handshakes |

## First table

The product was ceb6c6fe with default settings. **It collapsed during the warm-up, before any fault,** so no later phase recovered. A generator has recovered when its p99 stays below 1 s and it has
at most 100 unowned shards. Three generators missed the start, so 278,000 ops/s were offered. A failed operation has infinite latency.

| Phase | Took (s); limit | 50%; 90%; last of the machines (s) | Successful ops/s | p50; p99 | Computing; sending; disk; stolen; idle (%) | A loop runs; waits for a core; is in a collection (%) | New connections/s |
|---|---|---|---|---|---|---|---|
| Start | 244; 13 | Data written 57; 67; 73. Shards owned 63; 77; 82. Workers joined 111; 132; 244 | | | 35; 27; 5; 5; 28 | 25; 25; 9 | 3,300 |
| Steady, 60 s | | None | 156,000 | 6.0 s; failures | 37; 40; 2; 13; 9 | 37; 40; 10 | 7,300 |
| Deploy | Not finished in 480; 60 | None | 92,000; at worst 3,000 | Failures | 39; 40; 1; 14; 7 | 36; 47; 8 | Up to 92,000 |
| Kill; sick node | Not injected: the script looked for the largest set among each node's busiest namespaces, and it was none | | | | | | |
| A zone cut off for 20 s | 120 until the former goodput; 0.1 | None | 41,000 | Failures | 36; 36; 0; 13; 15 | 33; 42; 6 | Up to 59,000 |
| Threefold rate for 30 s | | None | 63,000 | Failures | 40; 39; 1; 14; 6 | 36; 46; 8 | 42,000 |
| Power loss | Not recovered in 114; 5 | A node's last replica recovered 99; 101; 117 | 4,000 | Failures | 45; 34; 1; 10; 11 | 26; 51; 8 | Up to 144,000 |

About 330,000 of the 500,000 shards had no owner in the steady minute. The generators' two loops used 1.3 cores then, and were saturated by handshakes in the later phases.

**The machines were busy.** A steady node had 74,000 packets/s, of which 9% were between nodes and half were acknowledgements. It spent 0.70 cores in the tunnel, 1.12 in its loops, 0.35 in the collector and 0.11 in the handshake pool.
Its WAL was syncing for a quarter of the time. The JFR profile is flat: the largest own frames are the flush and the decoding of TLS with 4% each, and messages from peers are a third in all.

**Why the last ones were last.**

1. **More work, from sick verdicts.** In the two minutes before the measurement, 15 of the 30 nodes were judged sick in turn, though only loaded. Their probation left ten nodes with at most 145 primaries and 16 with over 500, and 962 repairs
   copied state under load. The last three generators waited for those nodes. 126,000 of 240,000 calls a second were refused, and a refusal costs nearly as many packets as an answer.
2. **Waiting for each other's handshakes.** A client whose handshake was slow or displaced tried the next of 30 endpoints at once. After the power loss each client opened 1.4 connections a second, so a node's 2,048 pending handshakes were displaced
   within 0.45 s, before most could finish. The nodes' own handshakes waited in the same queue.
3. **Collections.** The young generation of 48 MB filled every 0.4 s, a fifth of it survived, and each pause took 45 ms, half of it in page faults.

## The watch violations were the generator's

The checker reported 7 watch violations in 209 million operations, and nothing else. In a deploy the generator waited 30 s for an old worker's watch, and then recorded the awaited revision as progress; 121 watches got such a record.
**Without those records, the same histories have no violation.** The earlier 394 had the same form and circumstances, but their history is gone. Such a timeout now fails the deploy instead.

## Attempts

Four shorter runs had 3 GB of data and no routers. Throwaway switches changed the rate and one constant at a time, every 15 s, and the generators counted their latencies without a check. Each run had other hosts.

| Change | Result at the full rate, unless stated | Verdict |
|---|---|---|
| No sick verdicts; three quarters of the nodes with a larger young generation | 273,000-292,000 ops/s instead of 156,000, and a p50 of 0.2-0.4 s instead of 6 | **The largest cause.** [The health model](../decisions/node-health.md) now ends verdicts that move from node to node. Later runs had verdicts for one or two nodes. |
| A node reports a loop that gets half its usual CPU time as starved | 3,988 such failures in four minutes, 0 to 1,011 primaries per node, 171,000-199,000 ops/s | It needed a floor. With a tenth of a core there was none, in two runs. |
| `IterationBudget` aims at 1 s instead of 40 ms | 280,000-292,000 against 279,000-281,000 | No clear gain. **I had taken its floor for the cause,** because iterations exceed 40 ms without any call. |
| `LoopPacer` at most 1 or 20 ms; `DelayedFlushes` 20 ms | 276,000-280,000 ops/s and 77,000-79,000 packets/s with each | None. I had expected most packets between nodes, but long iterations already batch those. |
| Idle connections stay for 60 s; pings after 250 ms | New connections per node 141, 114 and 50 a second in successive steps, and a third fewer pings, but 11,000 connections per node instead of 8,800 | Not kept: the busiest nodes reached their budget of connections, and later pings would slow each failover. |
| **A spread client leaves a member that stays 200 ms slower** (`SlowMemberTimer`) | At 80% of the rate, three steps each: 744-2,004 lost grants a second and a p99 of 1.2-4.6 s before; 0-57 and 0.5-0.8 s after | Kept. The steps could not alternate, because the clients stay where they went, and the balancer was also at work. |
| The same from 100 ms | 285,000-297,000 ops/s against 286,000 | None |
| **Clients space their attempts while several nodes are slow** (`HandshakeBackoff`), and a look-up waits for its handshake | After a power loss, 41,000-67,000 new connections a second instead of 120,000-144,000, and 135,000 ops/s after 75 s instead of about 0 | Kept. The data was smaller, too. A paused endpoint now delays a first look-up by 1 s instead of 0.2. |
| **And back off from a node that has displaced a handshake** | Four nodes had stayed at 2,700-3,900 new connections a second, because a handshake with any other node ends the former backoff | Kept; measured only in the second table |

The collectors were compared within one run, on seven or eight nodes each:

| Options | Collector (cores) | Time in pauses | Longest pause, mean of the nodes (ms) |
|---|---|---|---|
| Default | 0.33 | 9% | 79 |
| `-XX:NewSize=384m` | 0.11 | 2% | 105 |
| The same without concurrent refinement | 0.05 | 3% | 131 |
| `NewSize=384m -Xms5g -XX:+AlwaysPreTouch` | 0.09 | 1% | 62 |

The default stays, because [smaller clusters](steady-tail.md) have a lower p99 with it, and it also carried the full rate once the verdicts had ended: 297,000-302,000 ops/s, with a p50 of 86-102 ms and a p99 of 0.8-2.3 s.

## Second table

The product was 0cf2219a with default settings, on other hosts. **At the full size it still saturates before any fault.** No generator recovered in any phase, by the first table's definition.
Only 1,499 of the 5,000 routers ever got a table: each of their four processes subscribed four at a time, and the largest set was overloaded. So their delay was not measured.
The rate fell to 30% for 30 s after the deploy, the zone's loss and the overload; those times are not in the rows. The kill and the sick node hit the largest set's primary.

| Phase | Took (s); limit | 50%; 90%; last of the machines (s) | Successful ops/s | p50; p99 | Computing; sending; disk; stolen; idle (%) | A loop runs; waits for a core; is in a collection (%) | New connections/s |
|---|---|---|---|---|---|---|---|
| Start | At most 161; 13 | Data written 52; 66; 96. Shards owned 58; 73; 101. All workers had joined by 161 | | | 33; 29; 4; 6; 28 | 25; 23; 8 | 2,900 |
| Steady, 60 s | | None | 208,000 | 3.0 s; failures | 39; 40; 2; 14; 5 | 39; 42; 11 | 7,900 |
| A kill for 12 s, and 63 s more | About 70 until the former goodput; 0.1 | None | 176,000 | 6.0 s; failures | 39; 39; 2; 14; 6 | 37; 44; 10 | Up to 12,000 |
| A node runs 2 ms in 62 for 20 s, and 55 s more | No fall in goodput | None | 236,000 | 1.5 s; failures | 37; 41; 2; 14; 7 | 39; 44; 7 | 7,500 |
| Deploy, 120 s | Some worker of every generator timed out; 60 | None | 148,000; at worst 117,000 | Failures | 37; 41; 1; 15; 5 | 39; 45; 8 | Up to 49,000 |
| A zone cut off for 20 s, and 66 s more | Not recovered in 86; 0.1 | None | 54,000 | Failures | 36; 38; 1; 14; 11 | 35; 43; 7 | Up to 39,000 |
| Threefold rate for 30 s | 20 more until the former goodput | None | 269,000 | Failures | 36; 41; 1; 14; 6 | 38; 43; 7 | 18,000 |
| Power loss | About 65 until the former goodput; 5 | A node's last replica recovered 36; 39; 55 | 125,000 | Failures | 43; 36; 1; 13; 7 | 32; 48; 11 | 87,000, then at most 47,000 |

**The checker found no violation in 339 million operations,** with every key read back, nor in the routers' 1.7 million records. Live workers lost 17.7 million grants, and 17,083 sessions expired.
In the steady minute about 300,000 shards had no owner, among them all of the largest set. Six generators then sent over 1% of their operations more than 100 ms late, so the latencies include their delay.

Against the first table, no node was judged sick before a fault, the storms of handshakes are half as large, the deploy's worst goodput rose from 3,000 to 117,000 ops/s, and a power loss no longer stops the cluster for minutes.

**Why the last ones were last: more work.** The largest set lost its grants first, at a fifth of the rate, while the routers were fetching their tables from its three members. The other sets followed in large numbers between 175,000 and 220,000 ops/s.
From there all nodes were saturated, with 0.1-0.3 idle cores. The shorter runs carried the full rate with 3 GB and no routers; which of those two differences, or the hosts, decided was not separated.

## What stands in the way

- **A node needs 3.3 cores where the limit is 1.5.** In the best run it had 76,000 packets/s instead of 57,000, and its loops took 60 µs per request instead of 23. The profile is flat. That leaves 0.7 idle cores on average, and 0.2 on the busiest node.
- **Overload sustains itself.** A renewal that takes over 1.1 s costs its worker all grants, and each is then resigned and granted again. In the steady minute the nodes received 90,000 writes a second for a workload of 52,000, and refused 143,000 calls.
  A late response also adds an acknowledgement, a ping and often a handshake, and open requests outlive a young collection. Neither the load's return to its normal rate nor 30 s at 30% of it ended that state for good.
- **A zone's loss needs half as much again from the other nodes,** and a threefold overload exceeds the tunnels. Neither can succeed until a node needs about 2.5 cores.

**The next bottleneck is the largest set's loop.** One loop of its primary has all renewals and writes of 5,000 workers. It ran for 0.52-0.58 s a second, and mostly waited for a core in the rest. When the shorter run with the larger young generation
began to fail, the 14,000 failed operations a second were about that namespace's rate. After it comes placement: the balancer counts a namespace's requests only at its primary, and replicas by number and size, so in the best run nodes received between 11,000 and 30,000 requests a second.

Not tried: placing replicas by request rate; one connection for both directions between two loops; fewer loops per node; limiting how fast routers fetch whole tables; and granting shards again more slowly after an overload.
