# Failover under full load

**Problem.** With `forlane` on one 32-core machine, the p99 of the operations of 25 groups in the 5 s after their primary's node fails
should be 100 ms after a kill and 500 ms after a pause. It was 2.1 s for both. [earlier-figures.md](earlier-figures.md) has the current figures, which
still miss both targets.

## Where the time goes

From the node logs and `_timeline_p99_ms` of the runs below, in milliseconds after the fault:

| Phase | Kill | Pause |
|---|---|---|
| Detection | 190-250. The kernel frees the process's memory before it closes its sockets. | 320-400, the failure timeout |
| View changes of all 25 groups, with their syncs | 100-130 more | 60-110 more |
| The last group serves a client | 700-1,300 | 600-1,050 |
| The backlog is gone | About 2,000 | About 1,200 |

So the protocol takes a tenth of a second, and the rest is detection and CPU. About 4,000 clients open connections to the other members,
each new primary runs code that it has not compiled, and the busiest of them needs half a core where a thread gets little more.

## Runs

Each is **one** run of `mass-view-change --seed 301`, whose killed node leads `bench-001`, the second busiest namespace. Builds ran beside
them at idle priority. None had a history violation or changed an unrelated view during a fault.

| Change, cumulative | Kill p99 | Pause p99 | Failed operations | Expired sessions |
|---|---|---|---|---|
| The scheduling of `forlane.md` | Infinite | 970 ms | 358,029 | 2,657 |
| `maxMessagesPerRead` of 1,024 for the listener | Infinite | 3,021 ms | 108,437 | 1,281 |
| C2 compiles branches that have not run | Infinite | 2,200 ms | 17,819 | 991 |
| **A thread that only accepts** | 1,840 ms | 829 ms | 0 | 0 |
| C2 prunes branches again; with the client of `scale.md` and pacing up to 10 ms | 4,256 ms | 3,262 ms | 0 | 0 |

- **One accept per iteration.** The kernel had counted 4 million overflows of accept queues. Clients timed out in the queue after 3 s and
  connected again, so a busy node accepted only dead connections, and for 30 s not even its restarted peer's. I first blamed Netty's default
  of 16 reads per iteration and raised it, which did nothing: its epoll transport continues only if the "bytes read", here the new file
  descriptor, equal 1. A paced or busy loop thus accepted at most 300 connections a second. The etcd listeners later got
  such a thread too, without a measurement.
- **Deoptimization.** In the 3 s after a kill, the compilers of the nodes and generators used 12 cores, and the new primary's loop got
  0.2. C2 leaves out branches that have not run, and a failover takes them in all 68 JVMs at once. With `PerMethodTrapLimit=0` and
  `PerBytecodeTrapLimit=0` they used 8 cores for 1 s and 4 for 2 more, for code that runs for the first time. The options cost about a
  quarter more user time in steady state, 3 cores on this workload. They stay, because failover matters more than throughput. The last row
  has two other changes, so it overstates their gain by an unknown amount.
- **Class loading.** Nodes now start from the class data archive, whose training run includes a failover.

## Second round

Again **one** run each of seed 301, on another VM, with builds beside them.

| Change | Kill p99 | Pause p99 | Read p99 of all namespaces | Failed operations |
|---|---|---|---|---|
| Huge pages; a client probes only the successor of a dead primary, and batches only after retransmissions | 2,736 ms | 1,022 ms | 1,412 ms | 0 |
| Not kept: the nodes on C1 and at a third of the CPU weight | 6,042 ms | 2,062 ms | 3,406 ms | 7,954 |
| The first row, a window of at least 16 small calls, and (not kept) C2 stopped after the warm-up | 1,399 ms | 749 ms | 298 ms | 0 |

[Standby connections](#standby-connections) and [../decisions/overload.md](../decisions/overload.md#each-change-by-itself) have the gain of each kept change by itself.

- **Detection** of the kill took 147 ms with huge pages, in one run, against 190-250 before.
- **The client's congestion control mistook a busy node for a lossy network.** After an answer that was 1 s late, a window of one call drained the
  backlog one round trip at a time, and shed what waited too long. `LossDetector` now reads the socket's retransmission count. It sees no loss behind a
  TCP proxy, the simulator does not exercise it, and the runs of `scale.md` were not repeated with it.
- **Batching only after retransmissions may go too far:** `rebalance` then failed 223,808 operations instead of 122. Answers that are
  700 ms late now cause batches in any case, but the next run was no better (`../decisions/scenarios.md`). A run without `LossDetector` on the same VM would decide.
- **Compilation is the largest part that remains.** In the second after a kill, the generators' C2 threads took 5 cores; in a split, those of the nodes took 3.5-8.
  On separate machines the same failover took 217 ms (`scale.md`).

## Third round

The changes of [../decisions/overload.md](../decisions/overload.md#thousands-of-connections-with-few-requests-each), alternately on one VM with the seeds 803, 813 and 823. Placement
differs between runs, so the second row of each fault gives the operations that its namespaces were offered.

| | d066420 | c04b989 |
|---|---|---|
| Kill p99 (ms) | 923, 758, 1,106 | 1,647, 751, 821 |
| Thousands of operations | 44, 45, 62 | 66, 44, 59 |
| Pause p99 (ms) | 1,308, 701, 757 | 597, 713, 534 |
| Thousands of operations | 77, 59, 70 | 49, 54, 72 |

The ranges overlap, so no gain is established. The last group serves after 0.5-0.7 s, and the rest is the backlog of CPU-bound loops.

## Standby connections

A throwaway scenario reproduced the affected part of the workload on 8 cores: 6 nodes, 40 namespaces, 4,000 clients and 18,000 ops/s. After 30 s it
killed the primary of 25 namespaces, which had 10,600 ops/s. Three or four such clusters ran side by side on separate cores, in shuffled order, with builds
beside some. A switch turned off one change at a time.

A profile of the second after the kill showed both client loops saturated, over half of it in the kernel. They opened connections to the successors, and
redialed the dead node with a backoff that starts at 5 ms. The compilers took half of the cores. Three changes followed, all in c86c149:

- **A standby connection** to the primary of the next view, opened after 5 to 25 s of use and pinged every 45 s.
- **A redial interval** of 500 ms for a primary that has refused a connection.
- **Fewer search rounds** while a probe is open. 9f446cd removes it, because it gains nothing beside a standby connection.

| Turned off | Kill p99 (ms), three runs | Gain by itself |
|---|---|---|
| Nothing (c86c149) | 779, 840, 869 | |
| Standby connections | 1,340, 1,060, 1,261 | A third of the p99 |
| The redial interval | 941, 665, 886 | None shown |
| Fewer search rounds | 858, 974, 800 | None shown |
| All three | 1,713, 1,695, 1,548 | Half, together |
| | | |
| Nothing (9f446cd) | 782, 756, 654 | |
| Standby connections | 1,098, 1,165, 1,110 | A third |
| Those and the redial interval | 1,238, 1,315, 972 | None shown against the row above |
| Probing only the successor | 907, 678, 922 | None shown |
| The thread that only accepts | 496, 604, 596 | **A loss** of a quarter |
| The options against branch pruning | 700, 706, 1,021 | None shown; the p50 was 18-46 ms instead of 12-17 |
| The class data archive | 486, 1,097, 865 | None shown |
| Huge pages | 797, 770, 927 | About 5%; these heaps are small |

- The accepting thread stays: clients without a standby connection still arrive all at once, and the first round lost 991 sessions without it. Why it costs
  time here was not found. A guess is that slow accepts hold back the look-ups that clients start after 500 ms.
- The redial interval stays on the evidence of the profile alone. Without standby connections, it and the fewer rounds together gained a quarter.
- **The cost** of standby connections is up to twice the sockets. A node at its limit closes one for each new connection. One that a firewall drops between two
  pings delays a failover by the 3.5 s of the ping timeout.
- **With TLS they decide whether sessions survive;** see [../decisions/security.md](../decisions/security.md#a-failover-with-tls).

At full size, 34dcaea had a p99 of 454, 701 and 520 ms after the kill, and 488, 609 and 629 ms after the pause (seeds 851-853); fba858e had 552 and 616 ms.
These did not alternate with the third round, which ran on another VM.

**Not tried:** method profiles from a training run; postponing the look-ups while a member holds a probe.
