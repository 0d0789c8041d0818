# Pacing the loops and their writes to peers

## Problem

`fleet-small` needed 11 to 13 server cores, and the loops were 65-85% busy at every rate: any time saved shortened their iterations, and so their batches. `LoopPacer` gave them at most 0.2 ms unless they waited for cores.
In the full `fleet`, packets between nodes grow with the number of peers, and each costs about 24 µs outside the JVM. But `forlane` on 60 machines has little to batch and needs a low latency, and sequential callers and `capacity` must not slow down.

## The interval of iterations

`fleet-small` ran on an idle VM with 32 cores: five nodes with three loops each. A throwaway switch changed the limit of the interval every 4 s within one cluster, in three rounds. Duplex connections and direct writes were on. No answer was wrong, and no grant lost.

| Interval (ms) | Cores of the loops | TCP segments with data, 1,000/s | Context switches, 1,000/s | Read p50 (ms) | Read p99 (ms) | Write p50 (ms) |
|---|---|---|---|---|---|---|
| 0 | 11.56, 11.35, 11.36 | 286-293 | 31-38 | 1.0-1.5 | 46, 19, 18 | 2.5-3.1 |
| 1.5 | 7.83, 7.24, 7.43 | 222-224 | 17 | 4.2-4.4 | 25, 23, 20 | 7.0-7.3 |
| **2.5** | 7.16, 6.94, 6.66 | 203-209 | 11-12 | 6.5-7.1 | 43, 37, 28 | 10.5-11.2 |
| 4 | 6.52, 6.29, 6.49 | 198-206 | 9-10 | 9.4-9.8 | 33, 43, 28 | 14.8-15.6 |

2.5 ms saves 39% of the loops' time, and **adds 5.5 ms to the typical read.** 4 ms would save 7% more for another 3 ms. A read waits for 2.5 to 2.7 intervals: for its first poll, a round trip to a backup, and mostly one to another loop.

The rule counts **independent reads:** those of a connection that was silent for 50 ms or more. The interval rises from 0 at 1,500 such reads a second to its limit at 3,500. A caller that waits for each response never counts, nor does a deep pipeline.
That replaces a rule on the rate of frames, and a second one that shrank the interval when it had halved that rate. A loop does not sleep while it has work left over, or for 20 ms after it has sent a message of a view change.

| Rejected | Why |
|---|---|
| An interval by the loop's utilization | `capacity` is the busiest, and gains nothing. A loop of `fleet` is only 30-40% busy while its packets saturate the machine. |
| An interval by the number of active connections | Callers that wait for each response would be limited to about 25,000 ops/s per loop, however many they are. |
| Iterations aligned to the clock | In an earlier run with 8 stolen cores, 7.06 and 6.99 cores against 7.37 and 7.19, and a read p50 of 23 and 20 ms against 26 and 21: within that run's noise. Machines share no clock, and in aligned loops each hop waits a whole interval. |
| Two loops instead of three | 6.4 cores at 4 ms, against 7.2-7.4 in that noisy run, both without direct writes. It would cost `capacity` a third of its loops, and the busiest loop its headroom. |

`capacity`, in one run each against the start of this work: 769,000 instead of 711,000 ops/s at a p99 of 10 ms, and 1,640,000 instead of 1,685,000 when saturated. Other changes are included.

## When cores are short

Many nodes on one machine have few reads per loop, but starve each other with wake-ups. The former rule raised the interval step by step, up to 10 ms, while a loop waited for a core over 0.6 times as long as it ran.
An iteration of 50 µs meets that with an ordinary wake-up in a VM, which may explain the typical read of 10-13 ms in `forlane` on 60 machines; those runs did not record the interval. The interval is now 8 times an iteration's wait, less half its running time.

15 nodes and the generator shared 8 cores of a busy machine, with a fifth of `forlane`. Variants alternated every 5 s in three rounds, without the limit of the next paragraph.

| Rule | Cores of the loops | Loops that wait for a core | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|---|
| None | 3.72, 3.83, 3.84 | 8.2-9.0 | 9, 14, 9 | 72, 108, 34 |
| **Factor 8** | 3.48, 3.28, 3.24 | 3.4-4.0 | 13, 12, 13 | 123, 46, 58 |
| Factor 24 | 3.14, 2.70, 2.89 | 2.3-2.7 | 15, 18, 14 | 51, 86, 52 |
| The former one | 3.15, 2.82, 2.68 | 2.1-2.9 | 21, 28, 21 | 99, 127, 106 |

So such a machine now spends 15% more in its loops, for about half the latency.

**That rule alone was wrong for `fleet`.** Its loops ran for 1.03 cores and waited for 0.85, presumably preempted by the work for their own packets. Such a wait grows with the iteration, so the rule can run up to 10 ms, and the typical read was 42 ms.
From 40 ms a node also acknowledges each request in a packet of its own. The interval now stops at the batch of a fully paced loop, which is nine independent reads.

## Writes to peers

Pacing iterations does not bound packets: at 2.5 ms, three loops with 29 peers could write 35,000 times a second. `LinkFlusher` gives each loop 2,500 writes a second. Below that nothing waits; above it, connections take turns,
which is 12 ms with 29 busy peers and never more than 16. With [duplex connections](duplex-connections.md), a node of three loops then has about 15,000 packets with data from and to peers.

- A connection's further writes within 2 ms are free while none waits, so the peers of one group cannot reach the limit. A cluster of up to five nodes is unaffected.
- Messages of view changes and recoveries never wait. Nor do the probes of the health model, which would take a node with many busy peers for a sick one.
- **I first deleted `DelayedFlushes`.** But renewals alone stay below the limit in a small cluster, and would lose [its gain](renewal-batches.md) there. It now passes its connections to `LinkFlusher`.

20 nodes with one loop each ran the rates of `fleet-small`, without routers, on the idle VM. The limit was switched every 4 s within one cluster.

| | Segments of the whole machine, 1,000/s | Cores of the loops | Read p50 (ms) |
|---|---|---|---|
| No limit | 344, 340, 340 | 8.73, 8.85, 8.78 | 5.1, 4.9, 4.9 |
| **2,500 writes a second** | 320, 317, 321 | 8.37, 8.28, 8.42 | 5.9, 6.6, 6.0 |

That removes about 20,000 writes a second and 5% of the loops' time. In the full `fleet`, with all changes, a node had 14,000 packets a second with its busy peers, and 62,000 with clients.

## What stands in the way

With everything above, `fleet-small` needs about 8.1 cores, against 12.5 unpaced in the same cluster. Half is out of reach for batching.

| Share of the nodes' CPU time | % |
|---|---|
| `send`, of which 6.6 wake the receiver on the loopback interface | 27 |
| The TLS engine | 10 |
| `recv`, `epoll` and Netty's read path | 10 |
| Messages from peers, with the execution of entries | 17 |
| Requests, and tasks from other loops | 12 |
| Other work at the end of an iteration; ticks; the sleep | 4; 2; 2 |
| The WAL; the collector | 5; 2 |

**I had expected half of the cost to be per wake-up.** Once paced, it is per packet of a client: peers write at most 24,000 of the 205,000 segments, and each other one belongs to one request, response or event on a socket of its own.
A send takes 17 µs here. Fewer such packets need clients that share connections. Syncs of the WAL 4 ms apart would save an estimated 3%, and were not tried: the WAL cannot tell independent writers from those that wait.
