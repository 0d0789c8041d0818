# Overload

[The request scheduler](request-scheduler.md) has replaced the quantum, the allowances, the adaptive limit and the iteration budget that this entry describes.

**Problem.** At three times its capacity a cluster must keep 80% of its peak goodput, its sessions and its views, in
bounded memory, and one hot namespace must not starve the others. `scenario overload` checks this on 3 nodes with one
core and 512 MB of heap each, 30 namespaces, 1,200 sessions with a TTL of 5 s and an operation timeout of 1 s.

**The first runs** (two 8-core VMs) kept 88% and 67% of the peak, lost 2 and 21 shards, changed the view of 0 and 9
groups, and reached an RSS of 984 MB. The generators sent only half to two thirds of the load, which the scenario
reports as a failure of its own.

| Cause | How it showed | Change |
|---|---|---|
| In a queue that outlasts the timeout, the client sent each call just before its deadline. The node also replicated the writes that were pipelined behind a rejected one, only to fail them as out of order. | About 150,000 unknown outcomes in 12 s | `CallQueue.listLateCalls` fails a queued call with less than two round trips left, and `WriteGate` rejects such writes. Together: 14,000 to 40,000 unknown outcomes. They were not measured apart. |
| History may use 16 MiB per namespace, and the log as much as a checkpoint, so 30 busy namespaces can need 1 GiB. | Heartbeat timeouts and view changes in 2 of 6 runs; that collections of a full heap caused them is inferred | `HistoryBudget`: busy groups share a twelfth of the heap. No view changed in the later runs. The cost: a watch in a busy namespace on a small heap has less time to resume. |
| 32,768 open requests per loop are 0.2 to 0.5 s of work. | Reasoned | The limit is 8,192; not measured by itself. |
| JDK 25's `Util.getTemporaryAlignedDirectBuffer` drops a cached buffer that is not aligned without freeing it, so the WAL's direct writes leaked native memory. | RSS up to 1,792 MB; native memory tracking showed up to 1,142 MB of "Other" | The WAL copies into an aligned buffer of its own: RSS 670 MB. `DirectWriteTest` fails without it. |
| The client scanned all pending calls every 5 ms, and filled in a stack trace for each failure. | 24% and 10% of the generator's samples | The scan interval grows with the queue, up to 50 ms. Exceptions created on an I/O thread have no stack trace. |

**Wrong guesses.** The native memory was first blamed on send buffers of clients that did not read, then on Netty's
adaptive allocator. The pooled allocator leaked as much, while it held only 4 to 7 chunks. The first version of the
scenario took the closed loop's rate as the peak, and then reported a goodput of up to 176% of it; it now raises an open
loop until the cluster saturates.

**Runs after the changes**, on a shared 32-core VM. No run had a history violation, a view change, an expired session or
a lost shard, and all operations succeeded 2 s after the overload, except for 0.2% at a33c6fe.

| Code | Generator cores | Peak ops/s | Goodput at three times that | Success beside the hot namespace | RSS | Result |
|---|---|---|---|---|---|---|
| Without the scan interval | 9 | 164,000 | 115,000 | 75% | 670 MB | Failed; a quarter of the load was not sent |
| The same | 29 | 159,000 | 224,000 | 97.5% | 670 MB | Failed the limit of 99% |
| 300f378 | 29 | 152,000 | 212,000 | 99.3%, p99 874 ms | 654 MB | Passed |
| fcc98fd, idle machine | 29 | 165,000 | 250,000 | 98.7% | 672 MB | Failed the limit of 99% |
| a33c6fe, idle machine | 29 | 333,000 | 273,000 | 85.1% | 684 MB | Failed the limit of 99%; see "Batches and short timeouts" |

## The neighbours of a hot namespace

A throwaway driver ran single phases on an 8-core VM, with 3 cores for the nodes and 5 for the generators. It split each
latency into the generator's delay and the call's own duration, by the node of the primary. Nearly all failures were writes
to namespaces whose primary shared the hot one's node, whether or not they shared a connection with it.

| Cause | How it showed | Change |
|---|---|---|
| The client's window doubled every round trip, also right after a rejection. | 1 to 8 MB in the sockets' receive queues, where admission control cannot see them | `SendWindow` grows by one per round trip for 1 s after a sign of congestion. |
| The hot group kept the loop above half its limit. Each connection of a neighbour then had a share of a few requests, and a rejected write pauses its whole pipeline. | On a slower VM, 4 to 8% of the neighbours' writes still failed after the other changes, and under 0.1% of their reads | `AdmissionControl` applies shares per connection only to a group above its own share. |
| One iteration served all that the hot group had been admitted, and every request takes several iterations. | See the quantum below | `GroupRequests` dispatches at most 512 reads and 512 writes per group and iteration. Renewals are exempt. |
| The client held each call that was bound to fail until its deadline, so the generators kept a second of the load in their heaps. | 16 s of collection pauses per generator in 27 s at 400,000 operations/s | A queue that already sheds calls fails a new one at once if it would wait for a quarter of its timeout. |
| `thenApply` wraps each failure in a `CompletionException` with a stack trace. | Without stack traces, at 355,000 operations/s: 2.5 instead of 3.2 generator cores, and 0.9 instead of 3.1 s of pauses | The load generator maps its results without `thenApply`. |

Three alternating runs offered 200,000 operations/s to the hot namespace and 50,000 to the others. The new build has the
first four changes, and also a change of the log's memory layout that shortens the nodes' pauses. The figures are for the
neighbours on the hot node, without the generator's delay.

| | 2dbb151 | New |
|---|---|---|
| Failed writes | 0.02 to 1.8% | 0.00% |
| p50 | 50 to 85 ms | 23 to 28 ms |
| p99 of reads | 243 to 380 ms | 101 to 117 ms |
| p99 of writes | 385 to 786 ms | 102 to 117 ms |
| p99 of the generator's delay | 111 to 221 ms | 24 to 32 ms |
| Total goodput | 162,000 to 175,000 | 166,000 to 171,000 |

The window, the shares and the early failures were not measured apart. The quantum was, in single runs:

| Offered to the hot namespace and the others | Quantum | Hot goodput | Neighbours' p50 | Their p99 |
|---|---|---|---|---|
| 200,000 and 34,000 | None | 169,000 | 22 to 25 ms | 87 to 96 ms |
| | 128 | 69,000 | 13 to 14 ms | 54 to 62 ms |
| 300,000 and 55,000 | None | 105,000 | 37 to 43 ms | 145 to 319 ms |
| | 512 | 110,000 | 27 to 28 ms | 128 to 134 ms |

A quantum of 128 gives the neighbours the lowest latency, but the hot group loses its batches and over half its goodput.

## Batches and short timeouts

At a33c6fe the hot namespace served only 22,000 of 1,091,000 operations/s, and 15% of its neighbours' operations failed.
`SendPacer` takes the late answers of an overloaded node for lost packets. It then held calls for up to 2 s, twice their
timeout, and suspended the shedding of late calls. Its interval decays slowly, so it also outlasted the overload.

Since d9b572d a batch leaves once the next call has waited for a fifth of its timeout, and a queue sheds again once that
call has waited for two fifths. The two parts were not measured apart. The default timeout of 10 s still permits the whole
interval; the congested network of [../experiments/scale.md](../experiments/scale.md) was not measured again. Only the next call's timeout counts, so a
call with a short timeout can still expire behind one with a long timeout in the same namespace.

A throwaway copy of the scenario ran both phases in sequence on an 8-core VM. After the warm-up it moved the three nodes
to two cores. It offered 517,000 operations/s to all namespaces, then about 425,000 to the hot one and 69,000 to the others.
Each figure is one run, and the first two rows alternated.

| Client | Goodput of all namespaces | Hot goodput | Success beside it | Success afterwards |
|---|---|---|---|---|
| a33c6fe | 174,000; 176,000 | 34,000; 45,000 | 85.2%; 90.2% | 72%; 78% |
| d9b572d | 183,000; 158,000 | 63,000; 56,000 | 100.0%; 99.8% | 100%; 100% |
| No batches | 121,000 | 27,000 | 96.2% | 100% |

With a core per node the failure did not appear at 448,000 operations/s (99.98%). At 685,000 the generators were saturated
too, and the success was 61% before, 99.9% after, 95% without batches, and 97% after the change but without `LoopPacer`'s
contention interval, in single runs. So both pacers stay. On a second, much slower VM with all nodes on one core, the
neighbours' load alone exceeded the capacity, and under 30% of it succeeded with either client.

## The peak

The probes stopped once 15% of the operations failed. But goodput keeps rising after that, as batches grow and the less
busy nodes saturate too: with three nodes on one core it was 55,000, 73,000, 100,000 and 85,000 at 100,000, 150,000,
225,000 and 400,000 offered. The probes now continue to three times the best rate. The overload is 3.45 times that rate,
and the scenario fails unless it is at least 3 times the best goodput of the whole run.

## Renewals behind a congested network

A node can prefer a renewal only once it has read it. To move the queue into the network, the proxy limited the link from
the clients to each node to 400 KB/s, under 20,000 operations/s, about five times what it carries. Timeout and TTL were
10 s. These are single runs of 33 to 38 s with 1,200 sessions.

| Client | Expired sessions, goodput | The same with 700 B values |
|---|---|---|
| 2dbb151 | 1,153; 2,200 | 1,200; 870 |
| An attempt older than 500 ms halves the window, down to 4 | 61; 5,400 | |
| And one older than 1.5 s sets it to 1 | 18; 4,500 | 58; 3,200 |
| Down to 2; to 1 after 1 s; a reconnection keeps the window | 0; 4,400 | 60 and 22; 3,200 |

The remaining expiries were first blamed on values of 64 KiB ahead of a renewal, but fixed sizes made them more frequent.
In the one run with a timeline, all fell within the first 12 s and none in the following 26 s. So they are attributed to
what the clients send before the first sign of congestion. A small initial window would limit that, and would slow every
burst on a healthy cluster; it was not tried. A connection for renewals alone would double the connections, and does not
help where the queue is shared. The cost of the choice: where every round trip exceeds 500 ms, a client has only one or
two reads and as many writes in flight per namespace.

## The generator overloaded the neighbours

Full-size runs on 32 cores. None had a history violation, a view change, an expired session or an RSS above 684 MB.

| Commit, seed | Peak ops/s | Goodput at 3.2-3.45x, of the peak | Success beside the hot namespace | Result |
|---|---|---|---|---|
| a33c6fe, 401 | 333,000 | 0.82 | 85.1% | Failed |
| 644796f, 401 | 297,000 | 0.79 | 79.5% | Failed both limits |
| 09df24e, 401 | 225,000 | 1.03 | 100%, p99 136 ms | Passed |
| ad12619, 402 | 316,000 | 0.90 | 100%, p99 91 ms | Passed |
| ad12619, 403 | 324,000 | 1.09 | 100%, p99 115 ms | Passed |

A breakdown by node showed the neighbours being offered 69,000 writes/s instead of about 20,000. The generator sent each fenced write
through any leader, so a fifth of the hot namespace's writes went to the others. They now stay in it. A second reader found the test as strict
for its requirement, with a lighter load on the neighbours, and asked for the check of the hot load that it now has.

That change does not touch the first phase. The passing runs also have 915eeee, which stops the client's batching from starving a
namespace. Whether it explains the 0.79 is not established: the ratio varies by more than its margin.

## Thousands of connections with few requests each

`scenario rebalance` failed 242,335 operations. `scenario overload` has 300 clients with deep pipelines, but `forlane`'s busiest node has about
4,000 connections with three requests a second each. Its loop needs 0.55-0.6 cores, half of them for system calls, and gets less while all nodes
compile their state transfer. Counters in the clients showed the order of events: 2,034 renewal timeouts in 5 s, then 20,158 rejections, then
shed reads. Each defence against overload added load here.

| Cause | Evidence | Change |
|---|---|---|
| An iteration read thousands of sockets, and served 512 reads. | Reasoned | The quantum grows with the connections that were read. |
| A rejection costs the same system calls as an answer, and its retry doubles them. | Rejections precede the failures | Each connection has an allowance of 16 small requests. |
| Peers were written after thousands of clients, so their answers missed the next iteration. | Reasoned | Peers are flushed first. |
| A late renewal replaced the connection, which costs a handshake, all pending calls and a catch-up. | The timeouts came first | Without packet loss the client waits three times as long. |
| `LossDetector` saw loss on loopback, and cut windows to one call. | 1,391 of 3,431 connections had retransmissions. The kernel counted as many duplicate reports as tail loss probes. | Loss is a timeout, or more than one retransmission per 20 writes. |
| Each lagging watch scanned the history alone, and all shared 1 ms per iteration, so hundreds never caught up. | 40 compaction errors a second, without any reconnection | Up to 256 watches share a scan, and the slice is an eighth of the iteration. |

**One** run each of seed 633 on one VM. The changes were measured in these two sets, not one by one.

| Build | During the growth and the drain | Longest call | Whole run |
|---|---|---|---|
| d066420 | Watches failed in all 16 generator loops | | Ended early; an earlier run failed 242,335 operations and 9,759 watches |
| The first three changes, with an allowance of 6 | About 15,700 failed operations in one collapse, and 3,900 failed watches | The timeout | Ended early |
| All six | No failure | 2.9 s | Passed: no failed operation or watch, no lost shard |

**Wrong guesses.** Deferred loading was a suspect, but the failures began before any restart. `LossDetector` was suspected of backing off too little; it
backed off too much. A finite `ssthresh` would tell real loss from probes under CUBIC, but BBR leaves it unset.

**A second reader** found that shared scans degraded to one per watch after the first step, and ignored a connection that filled during a step. It also
found that a proxy can hide packet loss, hence the later, unconditional renewal timeout. c04b989 fixes all three.

**Five failures remained** with another seed, and that run did not log their cause. None had an unknown outcome and no shard was lost, which points to
shedding rather than timeouts. Since 295b6e2, a queue of at most 32 calls sheds none without packet loss, and a window that one large frame has shrunk returns
to 16 while answers are still late. That seed then passed, in one run, with calls of up to 7.8 s.

**Cost.** `scenario overload` passes at c04b989 (seed 831) with 0.86 of the peak goodput, below the 0.90-1.09 of earlier passing runs, and a p99 of 104 ms
beside the hot namespace. At 295b6e2 it passed with 1.14, but of a peak of 149,000 ops/s instead of 291,000. That did not recur: in one later pair, the two peaked at
282,000 and 270,000. The congested network of [../experiments/scale.md](../experiments/scale.md) was not measured again, and no test produces real packet loss.

## Each change by itself

A throwaway scenario ran one namespace with 4,000 clients, their watches and 12,000 ops/s on 8 cores. For 15 s, its primary's process then shared one core with two
busy loops. A switch turned off one change of 60e3b78 at a time. Three clusters ran side by side on separate cores, in shuffled order. No run had a violation.

| Turned off | Failed operations of 180,000 | p99 (s) | Failed watches | p99 3-7 s afterwards (ms) |
|---|---|---|---|---|
| Nothing | 10; 243; 3 | 2.7; 4.6; 2.2 | 0; 2; 0 | 868; 1,312; 1,277 |
| **The growing quantum** | 66,199; 58,013; 62,582 | Infinite | 471; 23; 10 | 1,475; 1,474; 1,577 |
| **A window of 16 without loss** | 4,992; 9,057; 3,363 | Infinite | 2; 0; 1 | 1,033; 1,209; 1,055 |
| The connection's allowance | 447; 2,049; 0 | 8.0; infinite; 2.3 | 2; 59; 0 | 1,183; 1,461; 1,262 |
| The window's return to 16 | 1,495; 6; 112 | 8.9; 2.7; 5.0 | 1; 0; 0 | 989; 799; 1,063 |
| No shedding in a short queue | 292; 16; 713 | 6.2; 2.4; 7.9 | 6; 1; 30 | 42; 995; 1,356 |
| Peers are flushed first | 15; 783; 79 | 2.4; 8.4; 5.3 | 0; 1,856; 3,977 | 801; 1,573; 96 |
| The longer renewal timeout | 10; 0; 0 | 4.5; 4.2; 3.8 | 3,609; 1; 3,947 | 43; 19; 59 |
| The retransmission ratio | 264; 413; 21 | 4.7; 6.6; 5.0 | 2; 64; 3,604 | 1,278; 66; 199 |
| Shared watch scans | 0; 31; 954 | 2.2; 3.2; 8.8 | 0; 2; 4,259 | 1,198; 1,232; 46 |
| The proportional time slice | 0; 10; 79 | 2.3; 2.5; 5.8 | 3; 0; 3,730 | 978; 954; 75 |
| Batching only after loss or 700 ms | 0; 203; 1 | 1.9; 4.7; 3.3 | 0; 2; 9 | 1,234; 1,695; 1,323 |
| Batching after 700 ms | 0; 135; 254 | 1.3; 3.6; 5.7 | 0; 7; 3,245 | 322; 28; 75 |
| The slow decay of the batch interval | 0; 37; 233 | 3.2; 2.8; 7.2 | 3,302; 1; 3,594 | 61; 16; 74 |

Only the two changes in bold gain beyond the noise. In the runs in which over 3,000 watches failed, the latency afterwards is low, which suggests that the starved
node lost its view; the views were not recorded. Those watches ended with a compaction error.

**Batches outlasted the overload** by seconds. Since 23b62e6, an interval that no packet loss has caused halves with each prompt answer. In eight later runs the p99
afterwards was 238-1,145 ms, so that helps less than the last row, which halves every interval. Why was not examined.

**`rebalance` failed again** at fba858e, seed 853: 67 operations and 2 shards, during the growth. The logged calls were shed in the busiest namespace. 60e3b78 had tied the short
queue to the safe window, since a queue of 20 large calls was otherwise never shed and had no goodput. But that window followed the largest recent frame, so one value of 64 KiB
kept it small for seconds. Since 34dcaea it follows their mean, with twice the bytes. In the scenario above that failed 0, 0, 549 and 0 operations, against
0, 0, 125 and 119, and the third run also lost 60 shards. So its gain is not established. Seed 853 then passed, in one run, with calls of up to 4.3 s. `scenario overload`
passed with 0.88 of a peak of 279,000 ops/s.

### The earlier changes

The workload of `scenario overload` ran three times at 34dcaea, with 3 cores for the nodes and 5 for the generators. It offered 550,000 ops/s to all namespaces or to one, while a
switch turned off one change for each window of 2 s, in shuffled order. **The generators saturated** and left 14-60% of the load unsent, so only effects on the client's CPU are
reliable. Nearly every failure beside the hot namespace was such an operation. Two histories had no violation; the check of the third did not finish.

| Turned off | Goodput of all (thousands of ops/s) | Goodput beside the hot one, of 34 |
|---|---|---|
| Nothing | 187, 207, 211 | 27, 26, 26 |
| **Shedding late calls** | 179, 174, 139; 8,700-21,500 unknown outcomes instead of 900-2,300 | |
| `WriteGate` | 201, 174, 226; as many unknown outcomes | |
| The limit of 8,192 instead of 32,768 | 212, 189, 178 | 24, 25, 24 |
| **Early failures** | 205, 206, 225 | 20, 19, 20 |
| The window's linear growth | | 25, 22, 24 |
| Shares per connection only above the group's share | | 24, 27, 25 |
| A batch leaves after a fifth of the timeout | | 28, 25, 27 |
| Shedding resumes after two fifths | | 25, 28, 29 |
| `LoopPacer`'s limit of 10 ms instead of 3 | | 29, 25, 27 |
| Batching after 700 ms | 214, 173, 209 | 25, 29, 28 |

## A limit that follows the loop

**Problem.** With all three nodes of `scenario overload` on one core of a busy machine, goodput fell from 19,000 to 29 operations/s, every group changed its view, and 261 shards were lost.
In a second such run the compilers took 46% of the nodes' CPU time. A simulation showed the collapse without them: three nodes at 100 times the CPU costs, nine namespaces, and 90 clients with three namespaces each, a timeout of 1 s and a TTL of 5 s.

**Cause.** Each bound was a count that suits a fast core: 16 calls in a client's smallest window, 512 per group and iteration, 16,384 open requests. Together they admit several seconds of a slow loop's work.
Each iteration then reads more than the one before, and a renewal needs three of them.

**Change.** After two consecutive ticks that are over 200 ms late, `RequestLimit` scales the open requests by the ratio of 200 ms to that delay, and regains an eighth with each punctual tick. While refusals exceed a quarter of the admissions,
their retry delay doubles, up to 500 ms. Renewals keep the configured limit.

The load rose in steps of 12 s, with one seed. A cell is the goodput and the lost grants of 90.

| Variant | 4,000 offered | 8,000 | 14,000 |
|---|---|---|---|
| Fixed limit | 3,600; 0 | 457; 12 | 4; 79 |
| Target of 80 ms | 2,331; 0 | 1,807; 0 | 1,688; 0 |
| 150 ms | 3,025; 0 | 2,114; 0 | |
| **200 ms** | 3,209; 0 | 2,190; 0 | |
| 200 ms, retry delay of at most 100 ms | 3,182; 0 | 2,010; 0 | |

With the fixed limit some clients had no success while others proceeded; with 200 ms the slowest had 10 a second, against a median of 24. The first two rows are from a slightly earlier commit.
I expected a short target to be best. But the system calls of 90 connections alone take 70 ms of an iteration here, so it only shrinks the batches. Goodput near the capacity is a tenth lower than before.

**Failure detection.** On the shared core, most false verdicts were probe and heartbeat timeouts of nodes that were merely behind. A peer whose responses are over 100 ms late, because of its load or like those of the others, now gets 1 s for both.
The cost is a slower detection of a real pause during an overload. This was not measured by itself.

**Result.** One full-size run of seed 730107 with both changes passed: 82% of a peak of 156,000 operations/s, no view change, no lost shard, and 100% beside the hot namespace with a p99 of 174 ms.
The margin is thin, since the probes of that run kept only 71-75%. No run without the changes was made at that commit, so their share in the result is not known.

**Left open then,** and solved in the next section: the same simulation with a jump from no load to 10,800 calls a second lost grants with one seed of two, and had a goodput of 1,084 with the other. The clients' windows are wide open then, and the limit waits for a second late tick;
that this is the cause is a guess. Reacting to the first would also refuse the backlog after every long pause. Neither simulation is a test yet; `RequestLimitTest` covers only the limit's arithmetic.

## A budget for each iteration

**Problem.** `ClusterOverloadTest` is that jump, now with a TTL of 2 s. All 90 grants were lost with each of eight seeds. With a TTL of 5 s, six of the eight lost some.

**Cause.** A renewal already overtook other calls in the client and in its group's queue. But it needs four iterations of two nodes, or seven if it is forwarded and changes loops, and an iteration served whatever had arrived.
At a TTL of 2 s a renewal has 1.13 s, so the limit's own target of 200 ms per iteration was too long. The limit also had to react slowly, because its only remedy is a refusal, which is wrong after a pause.
The guess above was right but incomplete.

| Attempt | Lost grants of 90; goodput | Why |
|---|---|---|
| Before | 90; 1,291 and 1,407 | |
| Pause each connection after a read, and resume an eighth of them per iteration | 90; 764 and 1,184 | The queue moves into the sockets, where a renewal cannot overtake. A round over all connections reached 2 s before the limit fell. |
| The same with a sixteenth; with responses that leave at once | 90; 565 and 945. 90 and 77; 818 and 1,203 | |
| **Read everything, and let calls beyond a budget wait in the loop** | 0; 1,768 and 1,713 | Renewals bypass that queue. |

The figures are for seeds 1 and 2. `IterationBudget` scales the budget after each iteration so that one takes 40 ms. A wrong decrease only delays calls by a few short iterations, so it needs no second opinion.
The budget is at least one call per connection that was read. Otherwise the reads of thousands of connections would leave no time for answers. Connections take turns of 8 calls, and so do the groups of one connection.
A call that has waited for a third of its timeout is refused, and the wait is reported as queue delay, so the clients' windows shrink.

| Target (ms); turn; refusal after; calls per read | Goodput | Least remaining validity (ms) |
|---|---|---|
| 40; 16; a quarter; 1 | 1,535; 1,877 | 301; 374 |
| 60; 16; a quarter; 1 | 1,813; 1,778 | One lost; 21 |
| 40; 16; half; 1 | 1,487; 1,858 | 301; 318 |
| 40; 8; a quarter; 1 | 1,620; 1,769 | 321; 374 |
| 40; 8; a quarter; 2 | 2,264; 2,299 | 114; 254 |
| **40; 8; a third; 1** | 1,887; 1,910 | 341; 354 |
| 25; 8; a quarter; 1 | 1,662; 1,740 | 488; 374 |
| 30; 8; a third; 1 | 1,771; 1,868 | 448; 334 |

Two calls per read give a quarter more goodput, for most of the margin. Grants matter more. I first chose 30 ms, but that cost `OverloadTest`, with its 12 deep pipelines, up to a fifth of its goodput: 4,870-6,095 in three seeds, against 5,510-6,349
without a budget and 5,257-6,419 with 40 ms. With the two changes below and six seeds, the least validity was 263 ms at a target of 30 ms, 192 at 40 and 43 at 50; at 60, three seeds lost grants.

**Peer links.** Three of the eight seeds still lost grants. They have send buffers of 11-35 KB, so the notes waited behind `Prepare` messages in the link's queue, as they would on a saturated network.
A renewal's messages now overtake that queue, and may add 256 KiB to a full send buffer. Replication tolerates reordered messages. Those three seeds then lost no grant, with at least 263 ms of validity left.
They cannot overtake what is already in the buffer: 1 MiB, and what the kernel holds. With 11 KB the goodput of other calls is still zero, as before, because their rounds wait behind the writes.

**Forwarded renewals.** A group's queue dispatches 512 requests per iteration, and four more for each caller. A backup counts as one caller, but for a set of 20,000 workers the backups forward 20,000 renewals a second.
Iterations of over 26 ms on the primary would thus let that queue grow without end. Each forwarded renewal now counts as the first of its client. This was found by reading.

**Real processes.** One full-size run of `scenario overload` with a budget of 30 ms (seed 730107) passed: 89% of a peak of 186,000 operations/s, against 82% of 156,000 before, on another machine of the same type.
Beside the hot namespace 99.997% succeeded, with a p99 of 256 ms instead of 174.

**The first second.** An unrelated change of the client's random draws made seed 2 lose two grants. The slowest renewal took 570-1,007 ms in 16 seeds, of the 1,130 that it has, and always in the first two seconds.
Iterations then took up to 430 ms. A short iteration had left the budget at 2,048 although its 40 calls took 25 ms, so the next ones admitted everything, and the reads and refusals that piled up meanwhile kept later ones long.

| Attempt, by itself | Slowest renewal in eight seeds (ms) | Verdict |
|---|---|---|
| None | 597-982 | |
| A late refusal shrinks the client's window in proportion to its delay | 575-986 | Feedback comes too late for the first second. |
| With that: refuse after an eighth of the timeout; count four refusals as a call; half a call per read | 612-957; 571-993; 570-980 | No gain |
| With that: client windows down to 2 instead of 16 | 508-887 | Every pause of a node would empty the windows. |
| With that: a first budget of 128 | 570-804 | It fits only this simulated machine. |
| **Scale the budget by the calls of every iteration, also of a short one** | 609-856 | 32 seeds lost no grant, with at most 920 ms. |

The third to fifth rows also had a smaller first step of the connection's window. The seeds with send buffers of about 11-20 KB still have little or no goodput, which is now a known issue with a test.

`RequestLimit` keeps its adaptive limit. The budget belongs to the connection's loop, so it does not bound what other loops and other members send to one slow loop.
