# `fleet` with the new overload control

**Questions.**

1. Before the changes: which frames and which packets make a node's 3.3 cores at the full size, and do fewer event loops lower them? One machine has five nodes with four peers each, so it cannot show the cost of 29 peers and of a real link.
2. After them: do 30 nodes carry 300,000 ops/s on 2 cores each, and keep every live worker's grants through a deploy, a kill, a sick node, the loss of a zone and a threefold overload? Do they recover from a power loss?
3. Does `forlane` on 60 machines read within twice the limit, and fail over within 200 ms?

The workloads fix the number of nodes. The [earlier runs](where-the-time-goes.md) found that the generators need 40 machines.

## Method

The [machines, the command and the limits](where-the-time-goes.md#method) are those of the earlier runs, with steps of 15 s. **Each row is one run,** and there were three sets of machines, whose hosts differ and drift.
In sets B and C the generators were the fastest of about 55 machines in a short test; the nodes were not selected. Latencies are the medians over the generators.

A wrong start: I first read the packets from the kernel's TCP counters, and blamed the peers for 75,000 a second. Those counters include the tunnel's own segments, about 2.6 for each packet. The figures below come from the sockets and the device.

## Before the changes

377b5d40 on set A, with a rate that rose in steps. The figures omit the largest set, and with one loop five more generators, which had not finished.

| Offered ops/s | Successful | Read p50 (ms) | Lost grants per 15 s | Busy cores; of these the JVM |
|---|---|---|---|---|
| 0, with 150,000 renewals a second | | | | 2.1; 0.9 |
| 95,000 | All but 0.2% | 49-56 | 8,600-11,500 | 2.6; 1.3 |
| 190,000 | 96-99% | 102-170 | 36,000-106,000 | 3.0; 1.7 |
| 285,000 | 85-94% | 325-381 | 152,000-183,000 | 3.1; 1.8 |
| 250,000, with one loop, a young generation of 384 MB, 1.5 GB of data and no routers | 87-93% | 338-543 | 8,600-63,000 | 2.6; 1.2. The busiest loops were saturated. |

The loops were 65% of the JVM's samples, the collector 15% and the control loop 9%, half of that in an idle balancer. Flushes were a quarter of the loops' time, and reads with TLS a seventh. Clients repeated 45% of the renewals at the full rate.

## After the changes

All 5,000 routers had their table after 35-60 s. A generator has recovered from the first step after which it loses no grant and 99.9% of its calls succeed.

| Set B, 181105d4 | Successful; limit | Recovered: 50%; 90%; last (s) | Read p50; p99 (ms) | Lost grants | Computing; sending; disk; stolen; idle (%) |
|---|---|---|---|---|---|
| Steady, 45 s | All; 4 ms on 1.5 cores | | 42; 202 | 4,052, all on one generator that lost half of its cores to its host | 23; 45; 4; 6; 22 |
| Kill of the largest set's primary | 99.4%; 0.1 s | 0; 15; 90 for that set | 47; 281 | 64,306, nearly all in that set | 23; 45; 4; 7; 22 |
| Deploy, 75 s | 98.8%; 60 s | 30; 45; over 75 | 81; 1,619 | 8,373 | 27; 45; 3; 7; 17 |
| **With two loops and a young generation of 128 MB:** steady, 30 s | All | | 40; 297 | 0 | 21; 44; 4; 5; 25 |
| That primary starved for 14 s | 99.4%; 0.1 s | 0; 0; over 30 | 42; 501 | 822 | 22; 44; 4; 5; 25 |
| A zone cut off for 20 s, and 25 s more | 84%; 0.1 s | None in 45 | 151; failures | 242,872 | 23; 37; 3; 8; 28 |
| Three times the rate for 15 s | 653,000 ops/s; 680,000 | None in 45 | 2,000; failures | 20,660 | 25; 43; 3; 10; 18 |
| Power loss | 69% after 80 s; 5 s | None in 80 | Failures | All | 34; 39; 1; 10; 15 |

The checker found no violation in these two runs' 247 million operations, and no session expired. An earlier build had served 208,000 ops/s and lost 30,000 grants a second without any fault.

Set C had slower processors, and lost more time to its hosts. Its nodes were saturated before any fault. Only 22 of its 40 generators had finished when the machines were reused, so **the other 18 histories are unchecked,** among them the largest set's.

| Set C, 8fd09a9a | Successful | Recovered: 50%; 90%; last (s) | Read p50; p99 (ms) | Lost grants of those 22 | Computing; sending; disk; stolen; idle (%) |
|---|---|---|---|---|---|
| Steady, 45 s | All but 155 calls | | 71; 1,402 | 28 | 26; 46; 4; 10; 14 |
| Kill | 99.9% | 15; 45; over 60 | 73; 1,822 | 3,416 | 27; 46; 4; 10; 14 |
| Starved node | Over 99.9% | 0; 15; over 45 | 75; 1,002 | 79 | 26; 46; 4; 10; 14 |
| Deploy, 90 s | 94%; some workers timed out | Under half in 90 | 206; failures | 39,693 | 31; 45; 3; 12; 9 |
| Zone, 75 s | 70% | Under half in 75 | 1,713; failures | 266,803 | 31; 41; 2; 12; 14 |
| Three times the rate | 65% | Under half in 45 | 3,116; failures | 25,897 | 33; 45; 2; 15; 5 |
| Power loss | **None in 75 s** | None | Failures | All | 41; 38; 0; 11; 9 |

Later builds had a steady p50 of 102 and 127 ms on set C, while the stolen share rose to 12 and 15%. **The machines explain that:** set B's build then had 121 ms on them, with 15% stolen,
and lost 72,810 grants in 30 s. The later builds had lost 1,110 in 45 s and 16,298 in 15 s.

The power loss was [a bug](../bugs/clients-starve-a-restart.md), which has the later runs.

**Why the last ones were last.** More work: the largest set has 5,000 workers, 5,000 routers and 14,000 ops/s on one loop of each member, and after a kill two members carry it. And slower machines: hosts took up to 2.5 of a node's 4 cores for minutes.
After the zone's return, its nodes first got idle primaries, and served a fifth of the others' requests. The balancer now moves the busiest first, but in set C it had moved almost none after 45 s, while all nodes were saturated. That also started 4,800 repairs.

**Each change by itself** was measured on one machine: [pacing](../decisions/pacing.md), [direct writes](../decisions/direct-writes.md), [duplex connections](../decisions/duplex-connections.md), [the collector](../decisions/jvm-options.md),
[renewals between nodes](../decisions/renewal-connections.md), [the scheduler](../decisions/request-scheduler.md), [cheap losses](../decisions/cheap-loss.md) and [the client](../decisions/client-amplification.md).

## What stands in the way

- **Packets.** A node of set B needs 2.8 cores, and its JVM 1.3 of them. It has 74,000 packets a second, and each costs about 20 µs outside the JVM. Clients have about 62,000: a request, a response, and the client's bare acknowledgement.
  So 2 cores leave the JVM 0.5, while a bare TLS server needs 0.4 for these requests. Only fewer requests would help, such as renewals that share the packets of other calls; by arithmetic that saves a sixth. It was not built.
- **Latency adds packets.** Once a response takes over 40 ms, the node's kernel acknowledges the request separately: 4,000-6,500 packets a second on two nodes of set B, and 10,000-18,000 in set C.
- **No headroom.** Nodes stop at about 3.1 busy cores and 115,000-130,000 packets a second. A zone's loss needs 110,000, and renewals then wait in the tunnel, where the node cannot prefer them.
- **One loop per group.** Nothing divides the largest set.

## `forlane` on 60 machines

181105d4 on 60 machines of set B, of which two had 8 cores, with TLS and 20 generators. No violation was found in 20 million operations, and no call failed. [The earlier table](where-the-time-goes-forlane.md) has the limits.

| Phase | Measured | 0.4.0 | Limit |
|---|---|---|---|
| Steady, 145,000 ops/s | Typical read 6.8-7.1 ms and write 8.7; p99 50-65 | 10-13 and 12-16; 54-122 | 4 and 5 ms |
| Computing; sending; disk; stolen; idle | 11; 32; 6; 12; 42% | | |
| Kill of the busiest namespace's primary | Failover p99 176 ms, for its five namespaces. The first peers noticed after 50 ms. | 1,212 ms | 15 ms |

A light node still had 7,600 packets a second with clients and 12,000 with peers. There were 20 to 100 view changes per 15 s without a fault, counted on each member.

## On one machine

Three alternating runs each on an idle VM with 32 cores. [Performance](../../docs/reference/performance.md) has the commands, and the figures of `fleet-small` (ef7bd177) and `forlane-third` (86679beb).

- **`fleet-small` needs 0.66 of 0.4.0's CPU time, not half.** `send` is 27% of the rest and TLS 10%, and nine of ten data packets belong to clients and routers. Iterations 4 ms apart would save another 7% of the loops' time.
- **The routers' p99 in a fault is 332-1,212 ms,** where earlier builds had 88-516. By reading, `TransferPacer` spaces their updates for as long as any renewal may be late, up to 10 s. Pacing only while a loop is late was not tried.
- **Failover after a kill is no faster than in 0.4.0.** The survivors' backlog was not profiled again.
- **`scenario overload` failed its one run** with 78% of a peak of 135,000 ops/s, and 31 groups that changed their view or epoch. No grant was lost. An earlier build passed with 82% of 156,000. The cause was not traced; the balancer now moves primaries during an overload.
- `recovery-under-load` needed 5.4 and 6.2 s on a build with part of the changes, against its limit of 5.

| `forlane-small` on 8 cores | The first working version, 42d2e6b | 86679beb |
|---|---|---|
| Server µs per operation | 249, 237, 261 | 224, 270, 250 |
| Read p99 (ms) | 4.5, 1.8, 4.5 | 5.6, 4.8, 4.5 |

That light load shows no gain; only the newer workload has shard sets. 42d2e6b cannot run `fleet`.

The reproductions ran three times each on three one-core nodes of 64e5f4d0. Those of status calls, usage calls, the scale-out and packet loss lost no grant. After the pause, all shards were back in 4, 4 and 6 s, and none was lost afterwards.
The starved node after a rolling restart cost 0, 4,554 and 0 grants.
