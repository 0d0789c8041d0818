# Where the time of a handoff goes

**Problem.** A rolling deploy of `forlane-dense` made one grant per shard, but the p99 of the time without an owner was 140, 84 and
31 ms, against a target of 20.

**Result.** A handoff is one write, and has the tail of a write: collector pauses, busy cores and a node's return. The benchmark
also hid a larger cost, 30 to 40 ms of class loading in real workers, which is now about 7.

## Stages

The join, the session's first renewal and the release request all precede the old owner's stop. After it, one resignation is committed,
and the same log entry grants the shard. The new owner renews and validates nothing, and no timer runs.

A temporary patch logged the monotonic clock at each step, in clients and nodes. Three nodes had 2 cores each of an 8-core VM, and two
generators the other 2: 900 workers, 2,001 shards in sets, 10,000 ops/s, a deploy of 45 s with one kill. Every run made one grant per shard.

| Stage, outside the failover; three runs without steal time | p50 (ms) | p99 (ms) |
|---|---|---|
| `isOwner` ends, `onReleased`, until the resignation is queued | 0.15-0.19 | 1.6-4.3 |
| Until the primary handles it | 0.19-0.25 | 3.2-5.1 |
| Prepare, sync, PrepareOk, until it is executed | 0.77-1.06 | 4.9-6.8 |
| Until the new owner's client reads the grant | 0.30-0.46 | 6.3-13.4 |
| Until `onAcquired` | 0.03-0.05 | 0.3-0.6 |
| **Total** | **2.3, 1.6, 2.2** | **20.8, 11.1, 18.5** |
| A plain write in the steady period | 1.4, 1.0, 1.1 | 25, 19, 22 |

The limit is four one-way trips of about 0.03 ms and a sync of 0.2 ms, or 0.3 ms. The median is 5 to 8 times that, and at most twice a
plain write. Shard sets and elections were 2.4% of the nodes' CPU samples during a deploy.

## The tail

| Layout or change | p99 of each run (ms) | The slowest 1% coincided with |
|---|---|---|
| Nothing pinned, 25,000 ops/s | 31, 54, 88 | The 10 s after the killed node's launch, when it shares the survivors' cores |
| Pinned, 14,500 ops/s, 0.8 stolen cores | 73 | Late generators |
| Pinned, as above | 21, 11, 19 | Late generators, above all in the deploy's first seconds; node pauses |
| The same, with the generators' compiler threads at nice 12 | 18, 10 | Node pauses. No gain is established, so it was not kept. |
| Also `-Xms4g -XX:+AlwaysPreTouch` on the nodes | 11, 13 | Late loops and syncs. The steady read p99 fell from 22-27 ms to 8 and 12. |

**The remaining bottleneck is a node's return.** In six of those last seven runs, the handoffs between its launch and the moment when
all groups were healthy had a p99 of 26 to 43 ms. The benchmark excludes only the 5 s after the kill, so they count, and it now also
reports the p99 before the failure, in the return and after it.

## Cold workers

A generator runs hundreds of workers, so its code is warm after the first handoffs. A real process acquires its shards once and releases
them once. With a new JVM for each worker, started every 1.5 s on an idle cluster, the class loading log showed 10 ms of classes and lambdas
between `onReleased` and the resignation, and 17 ms between the grant and `onAcquired`.

`HandoffWarmUp` takes one shard through a grant and a release in a session that sends nothing, before the client's first join. The
predecessor is still working then.

| Three alternating series of 11 handoffs | Medians (ms) | Range (ms) |
|---|---|---|
| Before | 37, 31, 32 | 25-45 |
| After | 7.3, 6.8, 6.5 | 4.4-8.6 |

A list of classes to load would not link the lambdas, and would go out of date. A real resignation as the warm-up would cost a write per client.

## Reasoned and not built

- **Passing on the resignation before it commits** would save the commit, half of the median. A failover could then lose the grant of an owner that has
  started, and a token would no longer be a revision.
- **One resignation for all shards of a worker.** The resignations of one iteration already share a system call and a sync, and waiting for the slowest
  callback would delay the others.
- **A priority for resignations.** The delays were pauses and late loops, which no order of requests shortens.

**A wrong guess.** The generators logged every replacement synchronously on their event loops. That is silenced, but the next two runs were worse than the one before.

## At full size

`forlane-dense` with `--stages`, alternately on one 32-core VM. Every run made 1,982 grants for 1,982 shards. The first of 530fbc6 had 0.5 stolen cores.

| p99 (ms) | 530fbc6 | 5f37e83 |
|---|---|---|
| Without an owner, outside the failover | 108, 43, 59 | 77, 96, 58 |
| Before the kill; during the node's return; after it | | 40, 27, 26; 109, 126, 75; 50, 42, 55 |
| Of the slowest 1%, behind a late loop of the primary | | 75, 59, 41 |
| A plain write in the steady period | 49, 22, 20 | 58, 39, 44 |

**The target is missed by 3 to 5 times, and before the kill by 1.3 to 2.** The bottleneck is the primary's busy event loop, as for every write; [../experiments/separate-clients.md](../experiments/separate-clients.md)
has the designs that tried to relieve it. The steady p99 is about twice that of 530fbc6. The cause is not known; the spreading of clients, `SyncPacer` and the collector's options are candidates.
