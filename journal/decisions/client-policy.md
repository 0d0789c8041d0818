# Which member a client uses, and what remains of a failover

**Problem.** On 60 machines the p99 after a kill was 782 ms, although detection took 100 ms. The targets are 100 ms after a kill and
200 ms after a pause. **Both are still missed:** the medians below are about 270 and 200 ms.

## Method

Five 4-core VMs and two 8-core generator VMs, with TLS. `forlane-third` has a p99 of 130-170 ms on them without any fault, so it cannot
show these targets. The load was `forlane --part 0/14`, which has the hottest namespace and its 2,400 clients, and `--part 39/40`: 13,800 ops/s.
That namespace's primary was killed, paused and killed, 27 s apart, and each node returned after 6 s. Figures are those of the first part.

Nodes had a fixed, pre-touched heap of 2 GB. Touching the heap lowered the median collector pause from 14-27 ms to 6-11 ms.
The VMs' clocks differ by over 100 ms, so times between machines are approximate. Partitions were not run.

## Results

p99 over 5 s, in ms. Runs of different rows were interleaved. None failed an operation, expired a session or had a violation.

| Variant | Runs | Kills | Pauses | Node cores |
|---|---|---|---|---|
| 530fbc6 | 3 | 578, 453, 465, 528, 362, 774 | 1,663, 342, 258 | 3.8-4.2 |
| A: the detector's limit, settling, cancelled timeouts | 3 | 330, 549, 668, 348, 354, 358 | 782, 173, 432 | 4.0-4.1 |
| B: A and spreading | 2 | 348, 295, 216, 158 | 291, 217 | 4.1-4.2 |
| B without settling | 1 | 317, 291 | 303 | 3.8 |
| B with the nodes' compilers at the lowest priority; not kept | 1 | 311, 243 | 232 | 3.9 |
| **3ba8f86:** B, corrected settling, fewer pings and probes, timer slots | 3 | 338, 208, 207, 243, 293, 289 | 203, 230, 131 | 3.7-4.2 |
| 530fbc6, default heap | 2 | 369, 1,278, 745, 391 | 573, 457 | |
| 3ba8f86, default heap | 1 | 371 | 224 | |

The last two rows are not comparable: the first had 20,700 ops/s. One run of each was profiled.
Only the gain of spreading clearly exceeds the noise. The smaller changes stay for their direct effects, given below.

With spreading, the loss of the hottest namespace's **backup** gave 70, 66 and 75 ms after a kill (target 50), and 159, 79 and 90 ms after
a pause (target 100). The first two of each are at 20,700 ops/s. At that rate the nodes' cores were saturated after a primary's failure,
and spreading alone left 522-696 ms.

## Policies

| Policy | Node cores on `forlane-third` with 100 MB, one run | Write p50 (ms) | Verdict |
|---|---|---|---|
| Prefer the primary | 7.0 | 56-61 | All clients move at each view change |
| **Spread from 512 connections** | 7.3 | 48-51 | Chosen |
| Always spread | 7.4 | 61-66 | Adds a hop where few clients would move |
| A member in the client's zone | | | Not built: clients have no zone |
| A member that is already connected | | | Not built: every client begins at the primary, and would stay there |

A member sets `spread_clients` in its route notices, so a group with released nodes never spreads, and neither do the 64 pipelined
clients of `capacity`. Their cost with spreading was not measured. A client stays spread when the namespace shrinks again.
It returns to its member after a failure, because a restarted node would otherwise get no clients back.

## What remains

| Stage | Kill (ms) | Pause (ms) | Limit |
|---|---|---|---|
| Detection | About 110 | About 110 | The killed process takes 100-150 ms to exit. A probe needs 25-50 ms of silence, two round trips and 50 ms. |
| View change | 35-110 | 30-45 | About three round trips and two syncs, on loops that receive the moving clients at the same time |
| Retries and backlog | About 100; slow for 0.3-0.7 s | The same | A load of 9,000 ops/s, on nodes and a generator whose cores are nearly saturated |

A p99 of 100 ms allows an outage of about 150 ms with no backlog, which the first two stages already use up. A lower floor of the
probe would be within the collector's pauses, and was not tried. In the second after a kill at 20,700 ops/s, C2 took half a core of
each node and 1.5 cores of the generator, and the nodes' loops waited longer for a core than they ran.

- **Handshakes.** A surviving member is slow, so its clients suspected it and connected to a third: about 300 connections after a
  pause and 750-950 after a kill. For 1 s after a move or a lost connection, a client now opens none (*settling*). The first version
  also stopped retrying refusing members, and a few calls then took 1.2 s. That did not recur in the timelines read after its correction.
- **Pings.** A client repeated an answered ping after as little as 50 ms, during the view change. It now waits 250 ms. This was not measured by itself.
- **The slower backup decides.** A node that had recently started tolerated three times its own past stalls. Nodes now report their
  delays, and the upper quartile of the peers limits the tolerance. In eight logged suspicions, that lowered it from 84-225 ms to 50-69 ms.
  It replaces the shorter half-life of a node's start. It was not run against `mass-view-change`.
- **Probes** follow only three polls with traffic, since every gap on a lightly used link caused one. The saving is not measured.

## The client's CPU time

Samples of the generator's loops in 6 s at 10,400 ops/s, in ms, from one profile each.

| | 530fbc6 | 3ba8f86 |
|---|---|---|
| All | 3,240 | 2,956 |
| Timers | 458 | 306 |
| `send`, `recv` and `epoll_wait` | 956 | 868 |

Each request of a mostly idle client made its timer fire and scan all connections. A response now cancels that timeout, and timeouts share
Netty's timers. On four saturated cores, 2-4% of requests were pings and 0.2% changed a suspicion. A peak with a half-life of 10 s instead of
2 s gave 2% and under 0.1%; it was not kept, because it would delay leaving a paused node.

## A restart of all nodes

One profiled run at 20,700 ops/s with the default heap. Nodes listened 3 s after the launch. The hottest namespace's median was below 1 s for
operations offered after 16 s, and its p99 after 22 s; **the target is 8 s.** On two nodes, compilers had 40-50% of the CPU
time of the first 16 s, and handshakes with authentication under 10%. Resumption saves at most half of a handshake
([../experiments/boringssl.md](../experiments/boringssl.md)), so it is still not built.

Turning off Netty's certificate compression gained nothing in six alternating batches of handshakes in memory, and was removed.
Rereading the TLS files for each connection attempt was about 6% of the generator's time, which matters only with thousands of clients in a process.

The client's handshake timeout exceeds the node's on purpose: the node's begins only when it accepts the connection.

## Against d79eefa and `baseline`

`bench forlane-third --faults kill,pause`, alternately on one 32-core VM. `--servers-from` gave the old nodes the new clients, so the client's own gains are on both sides.

| Nodes | Kill (ms) | Pause (ms) | Stolen cores |
|---|---|---|---|
| d79eefa | 249, 217, 183 | 477, 367, 425 | At most 0.1 |
| dd8a57e | 100, 89, 189 | 127, 115, 140 | At most 0.1 |
| 42d2e6b, without TLS | 867, 724, 645 | 548, 354, 493 | 5-11 |
| 5f37e83, without TLS | 205, 295, 294 | 235, 140, 175 | 1-9 |

The second pair had a contended host, and supports no claim.

On 60 machines, one run at 5f37e83 gave 332 ms after a kill, 291 after a pause and 655 after a partition; [earlier-figures.md](../experiments/earlier-figures.md#failover-on-60-machines) has the rest. After the kill and the
pause only the first second was slow, and after the partition two. Its log has intervals of 1 s and the clocks differ, so some slow operations fell into the second before
each fault and are not counted. The nodes used 43 cores. The groups' view numbers rose by 39 before the first fault; whether by the balancer is not known.

`mass-view-change` 1511 passed at bb74263 on an idle machine. Shortly before, beside a build, its last group served after 2.2 s and it failed.
