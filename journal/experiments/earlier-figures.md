# Figures of earlier builds

The performance page had grown by one section per optimization. It cited eight commits, so a reader could not tell which figures
described the product. It now has one table per topic. This is its last form before that change, with the runs and comparisons
that it dropped. "Current" below means dfc73c2.

## Capacity

```sh
bin/viewstamp-test bench capacity        --system SYSTEM --duration 2s --warm-up 15s
bin/viewstamp-test bench capacity-single --system SYSTEM --duration 2s --warm-up 15s
```

Measured on otherwise idle VMs (32 AMD EPYC cores, 125 GiB, JDK 25), over loopback. Three nodes have 4 cores
each and share one disk; the load generators have the other 20 cores and used at most 10.1 at these rates. The
[workload](../../docs/development/benchmarks.md#workloads) is 83% reads and 17% synced writes of 256 B, with Zipf 0.99 over 100,000 keys. The systems
ran in turn: the first three rows at 34dcaea, and the others and the plot at 9561d9b. A cell is the median and the range of three runs.
No run had a failed operation, a view change or a violation.

| `SYSTEM` | ops/s at p99 10 ms | ops/s saturated |
|---|---|---|
| **`capacity`: 300 namespaces** | | |
| `viewstamp` | 432,000 (407,000-674,000) | 1,025,000 (966,000-1,269,000) |
| `viewstamp` at the tag `baseline` | 124,000 (86,000-131,000) | 1,271,000 (998,000-1,340,000) |
| `zookeeper` | 4,900 (4,400-5,300), see below | 72,900 (56,300-89,400), see below |
| `viewstamp-etcd` | 70,100 (54,600-77,500) | 280,000 (242,000-283,000) |
| `etcd-sharded` | 9,000 (8,600-9,900) | 52,900 (52,400-57,700) |
| **`capacity-single`: one namespace** | | |
| `viewstamp` | 293,000 (293,000-310,000) | 537,000 (497,000-551,000) |
| `zookeeper` | 50,100 (45,400-61,700) | 30,800 (28,800-32,400), see below |

![p99 latency against offered load for each search step of the capacity workload](latency-against-load.svg)

**The current version saturates lower than the table shows.** In three alternating pairs of the saturated step alone (`--warm-up 18s --duration 6s`, no history
check), dfc73c2 served 820,000, 935,000 and 1,051,000 ops/s, and d79eefa 1,201,000, 1,143,000 and 1,306,000: 18-32% less. Its rate at p99 10 ms is not measured.

Unless noted, ratios compare runs of the same round.

| Target | Measured | Met |
|---|---|---|
| `capacity`: 1,450,000 ops/s at p99 10 ms | 28% to 46% of it | No |
| `capacity`: 10x the best peer at p99 10 ms | 6.4x to 10.6x ZooKeeper's best run on any VM | In one run of three |
| `capacity`: 200,000 ops/s per server core, saturated | 85,000 (81,000-106,000) | No |
| `capacity-single`: 300,000 ops/s at p99 10 ms | 98% to 103% of it | In one run of three |
| `capacity-single`: 5x the best peer at p99 10 ms | 5.0x to 6.4x ZooKeeper | Yes |

The event loops' CPU time limits Viewstamp; [journal/experiments/capacity.md](capacity.md) has the profile and compares
collectors. The default compiler options, which favor failover, cost 12-14% of the saturated rate. Through the etcd API, with the same client, Viewstamp serves 6.4x to 7.8x the rate of etcd at p99 10 ms, and
4.2x to 5.3x saturated.

### Drivers

| `SYSTEM` | Servers | Client |
|---|---|---|
| `viewstamp` | Default options (G1), with a 4 GB heap | The Java client; linearizable reads |
| `viewstamp-etcd` | The same, with the [etcd API](../../docs/guide/etcd-api.md) | gRPC; linearizable reads |
| `zookeeper` | One ensemble of 3.9.6; ZGC, a 4 GB initial heap, no worker pools, 2 selector threads, up to 20,000 outstanding requests | ZooKeeper's client, connected to the followers. A pipelined `sync` precedes each read, which could otherwise be stale (on the leader it can be stale even so); the pair counts as one operation. |
| `etcd-sharded` | Four clusters of 3.4.23 (Debian's `etcd-server`) on the same cores; `GOGC=400`, `GOMAXPROCS=4`, `--backend-batch-interval=10ms` | The same gRPC client; a namespace is a key prefix in one cluster |

### Limits of the comparison

- **Values of one size favor Viewstamp,** which then overwrites small records in place. With `forlane`'s mixed sizes
  (`"value_bytes": 0`), three runs saturated at 710,000-936,000 ops/s; 5 of 6 steps met the limit at 225,000 and 2 of 6 at 300,000.
- **ZooKeeper's saturated rate is not its peak.** On other VMs the closed loop often gave less than the open loop sustained within the limit.
  With another client, ZooKeeper has saturated at 120,000 ops/s and etcd at 93,000. Reading only through its followers
  probably costs it throughput.
- The p99 of a 2 s step is noisy, so the majority of three steps decides each rate. ZooKeeper's rate varies most: it has reached 63,800 ops/s
  on another VM, so its row understates it.

[journal/experiments/peers.md](peers.md) has every step and the comparison with the tag `baseline`.

## Memory

Measured at 957b956 on an 8-core VM with default options. Under load, three nodes with a maximum heap of 1 GB each hold all the
data; `jcmd PID GC.class_histogram` gave one node's live heap three times in one run. Direct buffers add 8-9 MB.

| Load | Keys and values | Live heap | RSS |
|---|---|---|---|
| None; 15 initialized nodes | | | 117-132 MiB |
| `forlane-small` with `"node_count": 3`, no namespace of five, `--rate 7000` | About 200 MB | 331-344 MB | 1,016-1,068 MiB |
| `capacity --rate 30000` | 26 MB | 168-233 MB | 491-640 MiB |

An idle node meets the target of 200 MB. The target for the live heap is twice the keys and values, plus bounded history.
`forlane`'s data takes 1.7 times, history included. `capacity` is within the target only because of the
[history](../../docs/guide/concepts.md) that its 300 namespaces keep. A namespace also keeps its log since the last checkpoint, of up to 1.25 times that
checkpoint's size, so a node with one large namespace can exceed twice its data before a checkpoint. Under load the collector
grows the heap well beyond the live data; limit it with `-Xmx` in `VIEWSTAMP_JAVA_OPTIONS`.

## Shard ownership under load

```sh
bin/viewstamp-test bench forlane-dense --warm-up 33 --duration 10 --faults deploy --outage 5 --recovery 2
```

Three runs at dfc73c2 on an otherwise idle 32-core VM, at 145,000 ops/s. The [deploy](../../docs/development/benchmarks.md#faults) replaces all 9,000 workers in 60 s, and one
of the five nodes is killed during it. No operation failed, no session expired, and there was no violation.

| Figure | Runs | Target |
|---|---|---|
| Steady read p99; write p99 (ms) | 33, 16, 17; 38, 17, 19 | 5; 10, [missed](steady-tail.md) |
| Server cores | 14.4, 13.5, 13.4 | 6, missed |
| Grants for the 1,982 shards in sets; shards that changed their instance | 1,982; 0 in each | One per shard, met |
| Time without an owner outside the failover: p50; p99 (ms) | 8, 4, 4; 140, 84, 31 | A p99 of 20, missed |
| The longest such time within the failover (ms) | 142, 167, 116 | |
| Failover p99 during the deploy (ms) | 614, 523, 503 | |

Other layouts, at earlier commits:

| Command | Machines | Rate | Read p99 | Write p99 |
|---|---|---|---|---|
| `bench forlane --duration 15s`, three runs at 34dcaea | 60 nodes and the generators on one 32-core VM | The full 145,000 ops/s | 34-55 ms | 40-66 ms |
| The same at the tag `baseline` (42d2e6b), in turn with those, with its own load generator | The same | The same | 95-892 ms | 101-901 ms |
| `bench forlane --duration 10m`, one run at c04b989 | The same, newly started; the host delayed its cores by 313 s in all | The same | 103 ms | 122 ms |
| `bench forlane-small --duration 30m`, one run | 6 nodes and the generator on one 8-core VM | The full 14,500 ops/s | 5.2 ms | 6.9 ms |

None of these runs had a failed operation, a view change or a violation. The `forlane-small` figures in this section are those
of version 0.1.0. The target for `forlane` on one
machine, a p99 of 5 ms for reads and 15 ms for writes, is missed: 68 JVMs saturate its CPU, and
[journal/experiments/forlane.md](forlane.md) has the profile. In three runs of `forlane-small` with 600 resignations a minute, the
next owner knew of its grant within a p99 of 1.3-16 ms.

With `--tls`, `forlane` also holds the full rate without a failed operation or a view change. In three alternating pairs of runs at
68be89b, the read p99 was 85-159 ms against 31-85 ms, or 1.9 to 3.1 times as high, and the write p99 100-175 ms against 39-100 ms. The
nodes used 0-11% more CPU and the generators 15-20%, but on that saturated machine the cost appears as latency: on three 8-core VMs, the
nodes of `forlane-small` used 21-26% more. Connecting the 9,000 workers took 43-57 s against 12-17 s.
[journal/decisions/security.md](../decisions/security.md#cost-on-the-full-workload) has every run.

## Single calls

`bin/viewstamp-test bench calls --cli bin/viewstamp` ran three times on an 8-core AMD EPYC VM, which held the three
nodes and the clients. [testing.md](../../docs/development/benchmarks.md#single-calls) describes the method. Times are in milliseconds: the range
of the three runs' medians. The stall is the longest wait of another client's read, at ten times the size.

| Call | Usual size | API | Usual | Ten times | Stall |
|---|---|---|---|---|---|
| Range of 10 keys | 100,000 keys | Java | 0.3-0.6 | 0.4 | 2.1-3.5 |
| | | etcd | 0.7-1.4 | 0.7-1.9 | 4.5-7.9 |
| Count only | 100,000 keys | Java | 0.3-0.7 | 0.4-0.5 | 1.2-7.7 |
| | | etcd | 0.6-0.8 | 0.6-2.0 | 2.5-7.3 |
| Whole range | 100,000 keys; CLI 10,000 | Java | 44-94 | 762-1,295 | 37-74 |
| | | etcd | 106-121 | 1,343-1,741 | 70-100 |
| | | CLI | 608-1,083 | 1,036-1,510 | 7.0-14 |
| Whole range in pages of 500 | 100,000 keys | Java | 104-164 | 1,392-3,221 | 25-69 |
| | | etcd | 212-404 | 2,888-6,841 | 60-169 |
| Oldest key by create revision | 100,000 keys | etcd | 7.2-7.8 | 50-74 | 51-83 |
| One key at a past revision | 5,000 later changes | Java | 0.6-1.2 | 5.4-7.5 | 9.4-13 |
| | | etcd | 1.3-2.1 | 5.3-8.4 | 11-30 |
| The changed keys at a past revision, in pages | 5,000 later changes | Java | 15-24 | 151-204 | 69-72 |
| | | etcd | 22-33 | 239-436 | 40-80 |
| Put | 100 KiB | Java | 2.3-3.1 | 7.8-27 | 44-130 |
| | | etcd | 3.3-4.1 | 10-14 | 14-119 |
| Get | 100 KiB | Java | 0.5-1.0 | 1.5-6.8 | 8.8-16 |
| | | etcd | 1.1-1.4 | 3.4-7.4 | 7.1-8.8 |
| Transaction | 12 compares, 12 puts | Java | 1.2-2.3 | 3.7-5.1 | 13-60 |
| | | etcd | 2.0-4.3 | 4.0-7.3 | 11-73 |
| Prefix deletion | 10,000 keys | Java | 22-27 | 102-162 | 275-304 |
| | | etcd | 23-28 | 153-264 | 304-373 |
| | | CLI | 570-889 | 588-721 | 102-145 |
| The same until a watcher has all events | 10,000 keys | Java | 55-61 | 324-439 | 415-558 |
| Open watches | 1,000 watchers | Java | 31-60 | 333-565 | 5.2-15 |
| | | etcd | 105-165 | 718-1,200 | 4.0-16 |
| One put until the last watcher | 1,000 watchers | Java | 3.2-4.8 | 16-20 | 19-26 |
| | | etcd | 7.6-11 | 51-59 | 21-38 |
| 100 puts until the last watcher | 1,000 watchers | Java | 22-42 | 416-472 | 20-41 |
| | | etcd | 78-119 | 889-962 | 15-18 |
| Open sessions with one key, 64 at a time | 4,000 sessions | Java | 245-553 | 2,488-4,716 | 24-29 |
| | | etcd | 498-915 | 5,115-6,872 | 12-24 |
| Close them | 4,000 sessions | Java | 160-286 | 1,528-2,517 | 17-23 |
| | | etcd | 236-419 | 2,610-3,625 | 13-22 |
| Expire them at once, beyond the TTL | 4,000 sessions | Java | 45-52 | 385-482 | 49-53 |
| Queue candidates | 1,000 candidates | Java | 33-48 | 208-211 | 46-79 |
| | | etcd | 56-105 | 4,080-5,011 | 89-97 |
| Resign until the successor leads | 1,000 candidates | Java | 1.7-2.7 | 1.7-2.4 | 5.1-8.4 |
| | | etcd | 3.6-5.4 | 4.5 | 5.8-12 |
| Join all workers, one at a time | 4,000 shards, 100 workers | Java | 811-1,076 | 7,537-10,304 | 163-177 |
| Replace all workers, one at a time | 4,000 shards, 100 workers | Java | 1,167-1,402 | 8,961-14,195 | 14-27 |
| Read a shard set | 4,000 shards | Java | 4.5-5.9 | 14-17 | 12-22 |
| Create a namespace and write to it | 30 namespaces | Java | 16-27 | 15-22 | 4.2-13 |
| Delete a namespace | 30 namespaces | Java | 9.1-16 | 11-12 | 6.4-10 |
| Cluster status | 30 namespaces | Java | 3.8-6.3 | 14-19 | 2.9-6.9 |
| Start all nodes after a kill, until a read | 20 MB | Java | 1,957-2,973 | 3,206-6,208 | |
| Start, get one key and exit | 10,000 keys | CLI | 537-696 | 570-790 | 6.0-324 |

No run had a wrong answer. One run ended when an etcd Leader call failed with UNAVAILABLE behind 10,000 new candidates, so the two
etcd election rows have two runs at that size, and that run's later suites ran on a new cluster.

| Shard without an owner | 4,000 shards | 40,000 shards | Target |
|---|---|---|---|
| After a release during a rolling deploy, p99 | 4.8-7.4 | 3.4-7.6 | 20 |
| The same, maximum | 5.4-9.7 | 13-30 | |
| After a worker's crash, beyond the TTL; maximum of 5 crashes | 22-26 | 16-28 | 250 |

At the larger size, the primary's live heap grew by 127-132 bytes per key of 26 bytes, 289 per watch,
765-776 per session with one key, 372-409 per shard and 27,806-27,846 per namespace.

- An etcd lock or election scans its queue for each candidate if its prefix also has persistent or nested keys, or if it had more than 16,384 candidates at a failover.
- The reads and writes of a namespace [wait for a prefix deletion](../../docs/guide/concepts.md#long-requests). Delete a large prefix in several ranges.
- For ten times the keys, a whole range and its pages take more than ten times as long, through both APIs.
- Sessions with one deadline expire at about 100,000 a second in a namespace, so the last of 40,000 misses TTL + 250 ms.

[journal/experiments/calls.md](calls.md) has the gain of each change.

## Failover

```sh
bin/viewstamp-test bench forlane-third --warm-up 27 --duration 8 --faults kill,pause,partition,restart-all --outage 5 --recovery 6
```

Five nodes with TLS serve 3,000 workers and 48,000 ops/s on 31 cores of an otherwise idle VM. [testing.md](../../docs/development/benchmarks.md#faults) defines the figures. Three runs
alternated with 268943d, at which only primaries served. No session expired, there was no violation, and operations failed only in the restart of all nodes.

| Figure | 268943d | d76204b | Target |
|---|---|---|---|
| Steady read p99 (ms) | 7.8, 10.2, 9.5 | 7.3, 7.5, 6.2 | |
| View numbers in those 8 s | 0, 0, 0 | 2, 2, 0 | |
| Kill: failover p99 (ms) | 186, 193, 182 | 132, 166, 140 | 100, missed |
| Pause | 507, 432, 510 | 629, 219, 486 | 200, missed |
| Partition | 631, 695, 689 | 572, 478, 408 | 200, missed |
| Namespaces with only a backup there: kill | 104-119 | 90-108 | 50, missed |
| The same: pause and partition | 50-146 | 26-156 | 100, met in 4 of 6 |
| Worst 5 s of a return, until 6 s after all groups were healthy | 13-49 | 11-31 | 20, met in 6 of 9 |
| Restart of all nodes: full goodput after (s) | 26.5, 22, 24.5 | 16, 16, 16 | 8, missed |

The restart outlasts the TTL, so the workers kept their sessions but nearly all grants ended.

`bench failover-light --system SYSTEM --faults kill,pause,partition --outage 15` compares systems at 3,000 ops/s. At dfc73c2 the five configurations
ran at the same time, unpinned, on one 32-core VM. A cell has the failover p99 of each completed run, in ms.

| `SYSTEM` | Kill | Pause | Partition |
|---|---|---|---|
| `viewstamp` | 143, 65 | 223, 175 | 228, 158 |
| `etcd` | 1,114 | 1,408 | 2,105 |
| `etcd --short-timeouts` | 286, 237 | 265, 506 | 344, 298 |
| `zookeeper --short-timeouts` | 1,773 | 1,877 | 1,761 |
| `zookeeper`, separately, on a heavily loaded machine | 1,825 | 14,762 | 13,246 |

`scenario mass-view-change` kills a node, and later pauses another. Its figure is the p99 of all operations offered to that node's
namespaces in the next 5 s.

| Size | Kill | Pause | Target |
|---|---|---|---|
| `--small`: 6 nodes, 5 primaries fail, 400 ops/s; three runs of version 0.1.0 on 8 cores | 34-56 ms | 314-383 ms | |
| Full: 60 nodes, 25 primaries fail, 145,000 ops/s; three seeds at 34dcaea on a saturated 32-core VM | 454, 520 and 701 ms | 488, 609 and 629 ms | 100 ms, missed; 500 ms, met in one run |

![p99 latency against the time after a kill and after a pause](failover-timeline.svg)

At full size every group served again within 0.4-0.7 s, after one view change, and no operation or watch failed.
[journal/experiments/failover.md](failover.md) breaks the time down.

With TLS, a failover depends on the clients' [standby connections](../../docs/guide/java-client.md#threads-and-settings). Six nodes and their clients on 8 cores
complete about 300 handshakes a second, so 4,000 clients that had to connect at once lost up to 2,433 of 6,000 sessions. With standby connections they
lost none. [journal/decisions/security.md](../decisions/security.md#a-failover-with-tls) has the runs.

`scenario recovery-under-load` ran once at 485d47a on a saturated 32-core VM. Times count from the launch of the node's process.

| Loss | The 50 MB replica is normal | All of the node's replicas are loaded |
|---|---|---|
| Reboot | 4.2 s | 14.7 s |
| Wipe | 6.8 s, which fails the scenario's limit of 5 s | 12.7 s |

A wiped node fetches its largest replica first, so smaller ones are normal later. From the node's first connection the wipe took 5.7 s, and
raised the group's p99 2.4 times. The targets of 2 s and 2 times are missed.

In one run of `scenario split-heal` at that commit, all nodes agreed 4.7 s after the partition ended, which fails its limit of 3 s.

In one run of `scenario rebalance` at 34dcaea, the cluster was balanced 73 s after it grew from 30 to 60 nodes, and 20 s after the start of a drain of 10.
A rolling restart took 8 s per node. No operation failed, but the slowest took 4.3 s of its 10 s timeout, and one watch fell behind and ended with a
compaction error. The growth leaves the busiest node short of CPU, and [other runs](../decisions/overload.md#each-change-by-itself) have failed operations.

## Scale

```sh
bin/viewstamp-test bench WORKLOAD --endpoints LIST --part I/N --start-at TIME --latency-log FILE
```

Measured at 0decd3d on 60 VMs for the nodes and 10 or 40 for the [generators](../../docs/development/benchmarks.md#several-machines), each with 6 cores. Every row
is one run, and the VMs' processors differ by up to a factor of 2. **The network limits these runs:** a VM's traffic passes through a
user-space tunnel that saturates at about 100,000 packets/s, while the nodes' CPUs are a third idle.

One node was killed at the peak of each run. The failover p99 covers its namespaces in the next 5 s. The other p99 is that of reads
at the peak before the kill, as a range over 5 s intervals. No run had a violation.

| Load | ops/s at the peak | Read p99 | Failover p99 | Expired sessions | View numbers | Operations checked |
|---|---|---|---|---|---|---|
| `forlane` | The full 145,000 | 27-34 ms | 217 ms | 0 | 8 | 19.8 million |
| `forlane` over 3,000 namespaces on 600 nodes, ten per VM | The full 145,000 | 54-105 ms | 199 ms | 0 | 196 | 19.7 million |
| 4 times: 160,000 sessions | The full 580,000 | 1.8-2.8 s | 1.7 s | 0 | 3,800 | 29.9 million |
| 10 times: 400,000 sessions, 40,000 shards | **95,000-450,000** of 1,450,000 | Infinite | Infinite | **355,092** | 41,497 | 74.8 million, from 38 of 40 generators |
| 10 times, with `--event-loops 2` instead of 4 | 1,261,000-1,442,000 | Infinite | 9.7 s | 44,356 | 5,840 | 56.2 million |
| 10 times, with 160 shared clients instead of 90,000 | 1,369,000-1,442,000 | Infinite | 6.9 s | 0 | 116 | 108.7 million |

- **The targets of ten times the load and of a failover p99 of 100 ms are missed.** Far beyond the network's packet rate, tens of
  thousands of separate clients keep replacing their connections and lose their sessions.
- At 4 times the load the clients [send in batches](../../docs/guide/java-client.md#flow-control), which is most of their latency. 51 grants were lost.
- View numbers beyond those of the killed node's 5 or 50 groups come mostly from false suspicions, as heartbeats share the tunnels.
- The runs at 4 and 10 times the load have 3,000 namespaces, in 10 or 40 independent workloads, and at most 2 GB of values.

![Throughput against node count, for shared clients and for one client per worker](throughput-against-nodes.svg)

The plot has 6,667 sessions per node, and no kill in the steps that it shows. At their highest step, 30 and 60 nodes failed 1% and 3% of the operations. Beyond 15
nodes, the packets between nodes saturate the tunnels.

All 600 nodes knew of the killed one within 0.5 s of the first. At 3c32644, an idle node cost about the same in a cluster of 600 nodes and
3,000 namespaces as in one of 60 and 300: 4.6% of a core against 4.2%, 5.2 KB/s against 5.0, and 134 MB of RSS against 123.
[journal/experiments/scale.md](scale.md) has the profile.

## Published at 530fbc6

### Failover at full load

```sh
bin/viewstamp-test bench forlane-dense --warm-up 33 --duration 10 --faults kill,pause,partition,restart-all --outage 5 --recovery 6
bin/viewstamp-test bench forlane-third --warm-up 27 --duration 8 --faults kill,pause,partition,restart-all --outage 5 --recovery 6
```

Five nodes with 4 cores each hold 300 namespaces and 2 GB. Each fault hits the node that leads the busiest namespace. The *failover p99*
covers all operations that are offered to that node's namespaces in the next 5 s.

| Figure | `forlane-dense`: 9,000 workers, 145,000 ops/s | `forlane-third`: 3,000 workers, 48,000 ops/s, TLS | Target |
|---|---|---|---|
| Failover p99 after a kill (ms) | not measured | 132, 166, 140 † | 100, missed |
| After a pause (ms) | not measured | 629, 219, 486 † | 200, missed |
| After a partition (ms) | not measured | 572, 478, 408 † | 200, missed |
| p99 of namespaces with only a backup on a killed node (ms) | not measured | 90-108 † | 50, missed |
| The same on a paused or partitioned node (ms) | not measured | 26-156 † | 100, met in 4 of 6 |
| p99 of the worst 5 s after the node returns (ms) | not measured | 11-31 † | 20, met in 6 of 9 |
| From a restart of all nodes until the full rate succeeds (s) | not measured | 16, 16, 16 † | 8, missed |

No session expired and no guarantee was violated. Operations failed only in the restart of all nodes. That outlasts the sessions' TTL, so
the workers kept their sessions but nearly all grants ended.

### Steady load and a deploy

```sh
bin/viewstamp-test bench forlane-dense --warm-up 33 --duration 10 --faults deploy --outage 5 --recovery 2
```

The load is 145,000 ops/s. After the steady period, a [deploy](../../docs/development/benchmarks.md#faults) replaces all 9,000 workers in 60 s, and one of the five nodes
is killed during it. No operation failed, no session expired, and no guarantee was violated.

| Figure | Runs † | Target |
|---|---|---|
| Steady read p99; write p99 (ms) | 33, 16, 17; 38, 17, 19 | 5; 10, [missed](steady-tail.md) |
| Server cores | 14.4, 13.5, 13.4 | 6, missed |
| Grants for the 1,982 shards in sets; shards that changed their instance | 1,982; 0 in each | One per shard, met |
| Time without an owner outside the failover: p50; p99 (ms) | 8, 4, 4; 140, 84, 31 | A p99 of 20, missed |
| The longest such time within the failover (ms) | 142, 167, 116 | |
| Failover p99 during the deploy (ms) | 614, 523, 503 | |

### Fault scenarios

The [scenarios](../../docs/development/scenarios.md) run 60 nodes and 145,000 ops/s on the one VM, which saturates its CPU. `mass-view-change` ran three times, the others once.

| `NAME` | Figure | Measured † | Target |
|---|---|---|---|
| `mass-view-change` | Failover p99 after 25 primaries are killed | 454, 520, 701 ms | 100 ms, missed |
| | After they are paused | 488, 609, 629 ms | 500 ms, met in one run |
| | Until every group serves | 0.4-0.7 s | 2 s, met |
| `recovery-under-load` | From a rebooted node's launch until its 50 MB replica is normal; until all its replicas are loaded | 4.2 s; 14.7 s | Normal in 5 s, met |
| | The same for a wiped node | 6.8 s; 12.7 s | Normal in 5 s, missed, which fails the scenario |
| | From the wiped node's first connection; the rise of the group's p99 | 5.7 s; 2.4 times | 2 s; 2 times, both missed |
| `split-heal` | From the end of the partition until all nodes agree | 4.7 s | 3 s, missed, which fails the scenario |

### Scale

These runs used 60 VMs for the nodes and 10 or 40 for the [generators](../../docs/development/benchmarks.md#several-machines), each with 6 cores. Every row
is one run, and the VMs' processors differ by up to a factor of 2. **The network limits these runs:** a VM's traffic passes through a
user-space tunnel that saturates at about 100,000 packets/s, while the nodes' CPUs are a third idle.

One node was killed at the peak of each run. The failover p99 covers its namespaces in the next 5 s. The other p99 is that of reads
at the peak before the kill, as a range over 5 s intervals. No run had a violation.

| Load † | ops/s at the peak | Read p99 | Failover p99 | Expired sessions | View numbers | Operations checked |
|---|---|---|---|---|---|---|
| `forlane` | The full 145,000 | 27-34 ms | 217 ms | 0 | 8 | 19.8 million |
| `forlane` over 3,000 namespaces on 600 nodes, ten per VM | The full 145,000 | 54-105 ms | 199 ms | 0 | 196 | 19.7 million |
| 4 times: 160,000 sessions | The full 580,000 | 1.8-2.8 s | 1.7 s | 0 | 3,800 | 29.9 million |
| 10 times: 400,000 sessions, 40,000 shards | **95,000-450,000** of 1,450,000 | Infinite | Infinite | **355,092** | 41,497 | 74.8 million, from 38 of 40 generators |
| 10 times, with `--event-loops 2` instead of 4 | 1,261,000-1,442,000 | Infinite | 9.7 s | 44,356 | 5,840 | 56.2 million |
| 10 times, with 160 shared clients instead of 90,000 | 1,369,000-1,442,000 | Infinite | 6.9 s | 0 | 116 | 108.7 million |

- **The targets of ten times the load and of a failover p99 of 100 ms are missed.** Far beyond the network's packet rate, tens of
  thousands of separate clients keep replacing their connections and lose their sessions.
- At 4 times the load the clients [send in batches](../../docs/guide/java-client.md#flow-control), which is most of their latency. 51 grants were lost.
- View numbers beyond those of the killed node's 5 or 50 groups come mostly from false suspicions, as heartbeats share the tunnels.
- The runs at 4 and 10 times the load have 3,000 namespaces, in 10 or 40 independent workloads, and at most 2 GB of values.

## Published with 0.2.0 and 0.3.0

These come from development builds of 0.2.0, and were not measured again for 0.4.0. Those marked † predate the request path and client policy of 0.2.0.

### Failover on 60 machines

```sh
bin/viewstamp-test bench forlane-third --warm-up 33 --duration 8 --faults kill,pause --outage 5 --recovery 12
```

Both clusters hold 300 namespaces and 2 GB, and use TLS. The first column is one run on 60 VMs with 4 cores in three zones, driven by
[14 more](../../docs/development/benchmarks.md#several-machines). The second has five nodes with 4 cores each. A node fault hits the node that leads the busiest namespace.
The *failover p99* covers all operations that are offered to that node's namespaces in the next 5 s.

| p99 (ms) | `forlane` on 60 machines: 145,000 ops/s | `forlane-third`: 48,000 ops/s | Target |
|---|---|---|---|
| Without a fault | 67 | 7-8 | |
| Failover after a kill | 332 | 100, 89, 189 | 100 |
| After a pause | 291 | 127, 115, 140 | 200 |
| After a partition | 655 | 572, 478, 408 † | 200 |
| After the loss of a zone | 315 | | 200 |
| Namespaces with only a backup on the killed node | 63 | 57, 57, 98 | 50 |
| The same on the paused node | 89 | 52, 31, 46 | 100 |
| All namespaces, in the worst 5 s after a node returns | 68-94 | 10-51 | Twice the first row, or 20 |
| The same after a zone returns | 324 | | The same |
| The same in a rolling restart | 124 | | The same |
| The same with 1% packet loss; with one disk at 40 operations a second | 79; 346 | | |

After a power loss of all 60 machines, the operations that were due from 17 s after the launch succeeded at the full rate; the target is 8 s.
No session expired and no guarantee was violated. That outage exceeds the sessions' TTL, so the workers kept their sessions but nearly all grants ended.

### A deploy under steady load

```sh
bin/viewstamp-test bench forlane-dense --warm-up 33 --duration 10 --faults deploy --outage 5 --recovery 2 --stages
```

Five nodes with 4 cores each serve 145,000 ops/s. After the steady period, a [deploy](../../docs/development/benchmarks.md#faults) replaces all 9,000 workers in 60 s, and one node
is killed during it. No operation failed, no session expired, and no guarantee was violated.

| Figure | Runs | Target |
|---|---|---|
| Grants for the 1,982 shards in sets; shards that changed their instance | 1,982; 0 in each | One per shard, met |
| Time without an owner outside the failover, p99 (ms) | 77, 96, 58 | 20, [missed](../decisions/shard-handoff.md) |
| The longest such time within the failover (ms) | 161, 311, 252 | |
| Failover p99 during the deploy, mostly spent in late generators (ms) | 409, 627, 614 | |

### Capacity beside other systems

| Workload | `SYSTEM` | ops/s at p99 10 ms | ops/s saturated | Target |
|---|---|---|---|---|
| `capacity` | `viewstamp-etcd` | 54,600-77,500 † | 242,000-283,000 † | |
| | `zookeeper` | 63,800, its best run on any VM | 56,300-89,400 | |
| | `etcd-sharded` | 8,600-9,900 | 52,400-57,700 | |
| `capacity-single`: one namespace | `viewstamp` | 293,000-310,000 † | 497,000-551,000 † | 1,000,000 at p99 10 ms, missed |
| | `zookeeper` | 45,400-61,700 | 28,800-32,400 | |

The systems ran on different VMs, and ZooKeeper's figures predate [its current options](peers.md).

### Failover beside etcd and ZooKeeper

```sh
bin/viewstamp-test bench failover-light --system SYSTEM --faults kill,pause,partition --outage 15
```

The load is 3,000 ops/s, which all three systems sustain. The first five configurations ran at the same time, unpinned. A cell has the
failover p99 of each completed run, in milliseconds.

| `SYSTEM` | Kill | Pause | Partition |
|---|---|---|---|
| `viewstamp` † | 143, 65 | 223, 175 | 228, 158 |
| `etcd` | 1,114 | 1,408 | 2,105 |
| `etcd --short-timeouts` | 286, 237 | 265, 506 | 344, 298 |
| `zookeeper --short-timeouts` | 1,773 | 1,877 | 1,761 |
| `zookeeper`, separately, on a heavily loaded machine | 1,825 | 14,762 | 13,246 |

### Fault scenarios

```sh
bin/viewstamp-test scenario NAME
```

The [scenarios](../../docs/development/scenarios.md) run 60 nodes and 145,000 ops/s on the one VM, which saturates its CPU. `recovery-under-load` ran twice, the others once.

| `NAME` | Figure | Measured | Target |
|---|---|---|---|
| `mass-view-change` | Failover p99 after 25 primaries are killed; after they are paused | 391 ms; 287 ms | 100 ms; 200 ms, missed |
| | Until every group serves | 0.5 s | 2 s, met |
| `recovery-under-load` | From a rebooted node's launch until its 50 MB replica is normal | 3.7, 5.6 s | 5 s; the second run fails the scenario |
| | The same for a wiped node | 4.4, 7.8 s | The same |
| | From the wiped node's first connection; the rise of the group's p99 | 3.0, 6.1 s; 1.5, 1.6 times | 2 s, missed; 2 times, met |
| `split-heal` | From the end of the partition until all nodes agree | 2.5 s | 3 s, met |
| `rebalance` † | Until balanced after growing from 30 to 60 nodes; after the start of a drain of 10 | 73 s; 20 s | |
| | Rolling restart, per node | 8 s | |

In `rebalance` no operation failed, but the slowest took 4.3 s and one watch ended with a compaction error. The growth leaves the busiest node short
of CPU, and [other runs](../decisions/overload.md#each-change-by-itself) have failed operations.

### Scale

```sh
bin/viewstamp-test bench WORKLOAD --endpoints LIST --part I/N --start-at TIME --latency-log FILE
```

These runs used 60 VMs with 4 cores for the nodes, and 14 or 40 with 6 or 8 cores for the [generators](../../docs/development/benchmarks.md#several-machines). All but the first have TLS.
Every row is one run, and the VMs' processors differ by up to a factor of 2. A VM's traffic passes through a user-space tunnel that takes up to
one of its cores, and saturates at about 100,000 packets/s.

One node was killed at the peak of each run. Each p99 covers all namespaces. No generator that reported had a violation.

| Load | Generators that reported | Their goodput at the peak | p99 before the kill; in the 5 s after it | Their expired sessions | Operations checked |
|---|---|---|---|---|---|
| `forlane` over 3,000 namespaces on 600 nodes, ten per VM, without C2 | 14 of 14 | All of 145,000 ops/s | 606 ms; 485 ms | 0 | 20.9 million |
| 4 times: 580,000 ops/s, 160,000 sessions | 39 of 40 | All | 664 ms; 791 ms | 0 | 51.6 million |
| 10 times: 1,450,000 ops/s, 400,000 sessions | 9 of 40 | About 85% | Infinite | **1,647** | 26.2 million |
| 10 times, with shared clients instead of 90,000 | 39 of 40 | 98% | Infinite | 0 | 125.2 million |

- **The target of a p99 of 100 ms is missed in every row.** With ten times the separate clients, live sessions expire, watches fall behind the history,
  and most generators did not report within 50 s of the end.
- Nodes suspect each other falsely under these loads, as heartbeats share the tunnels.
- The runs at 4 and 10 times the load have 3,000 namespaces in 40 independent workloads, and 2 GB of values.

All 600 nodes knew of the killed one within 0.5 s of the first †. An idle node costs about the same in a cluster of 600 nodes and
3,000 namespaces as in one of 60 and 300: 4.6% of a core against 4.2%, 5.2 KB/s against 5.0, and 134 MB of RSS against 123 †.
[The journal](scale.md) has the profile.

### Memory

This uses an 8-core VM and default options. Under load, three nodes with a maximum heap of 1 GB each hold all the
data; `jcmd PID GC.class_histogram` gave one node's live heap three times in one run. Direct buffers add 8-9 MB.

| Load † | Keys and values | Live heap | RSS |
|---|---|---|---|
| None; 15 initialized nodes | | | 117-132 MiB |
| `forlane-small` with `"node_count": 3`, no namespace of five, `--rate 7000` | About 200 MB | 331-344 MB | 1,016-1,068 MiB |
| `capacity --rate 30000` | 26 MB | 168-233 MB | 491-640 MiB |

An idle node meets the target of 200 MB. The target for the live heap is twice the keys and values, plus bounded history.
`forlane`'s data takes 1.7 times, history included. `capacity` is within the target only because of the
[history](../../docs/guide/concepts.md#history) that its 300 namespaces keep. A namespace also keeps its log since the last checkpoint, of up to 1.25 times that
checkpoint's size, so a node with one large namespace can exceed twice its data before a checkpoint. Under load the collector
grows the heap well beyond the live data; limit it with `-Xmx` in `VIEWSTAMP_JAVA_OPTIONS`.

### Single calls

`bin/viewstamp-test bench calls --cli bin/viewstamp` ran three times on an 8-core AMD EPYC VM, which held the three
nodes and the clients. [Benchmarks](../../docs/development/benchmarks.md#single-calls) describes the method. Times are in milliseconds: the range
of the three runs' medians. The stall is the longest wait of another client's read, at ten times the size.

| Call † | Usual size | API | Usual | Ten times | Stall |
|---|---|---|---|---|---|
| Range of 10 keys | 100,000 keys | Java | 0.3-0.6 | 0.4 | 2.1-3.5 |
| | | etcd | 0.7-1.4 | 0.7-1.9 | 4.5-7.9 |
| Count only | 100,000 keys | Java | 0.3-0.7 | 0.4-0.5 | 1.2-7.7 |
| | | etcd | 0.6-0.8 | 0.6-2.0 | 2.5-7.3 |
| Whole range | 100,000 keys; CLI 10,000 | Java | 70-81 | 869-1,138 | 36-40 |
| | | etcd | 96-126 | 1,054-1,272 | 45-75 |
| | | CLI | 608-1,083 | 1,036-1,510 | 7.0-14 |
| Whole range in pages of 500 | 100,000 keys | Java | 104-164 | 1,392-3,221 | 25-69 |
| | | etcd | 212-404 | 2,888-6,841 | 60-169 |
| Oldest key by create revision | 100,000 keys | etcd | 7.2-7.8 | 50-74 | 51-83 |
| One key at a past revision | 5,000 later changes | Java | 0.6-1.2 | 5.4-7.5 | 9.4-13 |
| | | etcd | 1.3-2.1 | 5.3-8.4 | 11-30 |
| The changed keys at a past revision, in pages | 5,000 later changes | Java | 15-24 | 151-204 | 69-72 |
| | | etcd | 22-33 | 239-436 | 40-80 |
| Put | 100 KiB | Java | 2.3-3.1 | 7.8-27 | 44-130 |
| | | etcd | 3.3-4.1 | 10-14 | 14-119 |
| Get | 100 KiB | Java | 0.5-1.0 | 1.5-6.8 | 8.8-16 |
| | | etcd | 1.1-1.4 | 3.4-7.4 | 7.1-8.8 |
| Transaction | 12 compares, 12 puts | Java | 1.2-2.3 | 3.7-5.1 | 13-60 |
| | | etcd | 2.0-4.3 | 4.0-7.3 | 11-73 |
| Prefix deletion | 10,000 keys | Java | 22-27 | 102-162 | 275-304 |
| | | etcd | 23-28 | 153-264 | 304-373 |
| | | CLI | 570-889 | 588-721 | 102-145 |
| The same until a watcher has all events | 10,000 keys | Java | 55-61 | 324-439 | 415-558 |
| Open watches | 1,000 watchers | Java | 31-60 | 333-565 | 5.2-15 |
| | | etcd | 105-165 | 718-1,200 | 4.0-16 |
| One put until the last watcher | 1,000 watchers | Java | 3.2-4.8 | 16-20 | 19-26 |
| | | etcd | 7.6-11 | 51-59 | 21-38 |
| 100 puts until the last watcher | 1,000 watchers | Java | 22-42 | 416-472 | 20-41 |
| | | etcd | 78-119 | 889-962 | 15-18 |
| Open sessions with one key, 64 at a time | 4,000 sessions | Java | 245-553 | 2,488-4,716 | 24-29 |
| | | etcd | 498-915 | 5,115-6,872 | 12-24 |
| Close them | 4,000 sessions | Java | 160-286 | 1,528-2,517 | 17-23 |
| | | etcd | 236-419 | 2,610-3,625 | 13-22 |
| Expire them at once, beyond the TTL | 4,000 sessions | Java | 45-52 | 385-482 | 49-53 |
| Queue candidates | 1,000 candidates | Java | 33-48 | 208-211 | 46-79 |
| | | etcd | 56-105 | 845-1,556 | 121-144 |
| Resign until the successor leads | 1,000 candidates | Java | 1.7-2.7 | 1.7-2.4 | 5.1-8.4 |
| | | etcd | 3.6-5.4 | 4.5 | 5.8-12 |
| Join all workers, one at a time | 4,000 shards, 100 workers | Java | 3,689-4,011 | 8,430-11,213 | 151-183 |
| Replace all workers, one at a time | 4,000 shards, 100 workers | Java | 1,167-1,402 | 8,961-14,195 | 14-27 |
| Read a shard set | 4,000 shards | Java | 4.5-5.9 | 14-17 | 12-22 |
| Create a namespace and write to it | 30 namespaces | Java | 16-27 | 15-22 | 4.2-13 |
| Delete a namespace | 30 namespaces | Java | 9.1-16 | 11-12 | 6.4-10 |
| Cluster status | 30 namespaces | Java | 3.8-6.3 | 14-19 | 2.9-6.9 |
| Start all nodes after a kill, until a read | 20 MB | Java | 1,957-2,973 | 3,206-6,208 | |
| Start, get one key and exit | 10,000 keys | CLI | 537-696 | 570-790 | 6.0-324 |

No run had a wrong answer.

| Shard without an owner † | 4,000 shards | 40,000 shards | Target |
|---|---|---|---|
| After a release during a rolling deploy, p99 | 7.1-13 | 10-12 | 20 |
| The same, maximum | 7.8-31 | 26-33 | |
| After a worker's crash, beyond the TTL; maximum of 5 crashes | 22-26 | 16-28 | 250 |

At the larger size, the primary's live heap grew by 127-132 bytes per key of 26 bytes, 289 per watch,
765-776 per session with one key and 27,806-27,846 per namespace.

- An etcd lock or election scans its queue for each candidate if its prefix also has persistent or nested keys, or if it had more than 16,384 candidates at a failover.
- The reads and writes of a namespace [wait for a prefix deletion](../../docs/guide/concepts.md#long-requests). Delete a large prefix in several ranges.
- A caller that keeps a million keys also waits for its own garbage collector, so ten times the keys can take up to 14 times as long.
- Sessions with one deadline expire at about 100,000 a second in a namespace, so the last of 40,000 misses TTL + 250 ms.

[calls.md](calls.md) has the gain of each change.
