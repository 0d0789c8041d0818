# Single calls

`bench calls` times every kind of call at a usual size and at ten times that size. A second client reads one key every
millisecond, and its longest wait is the *stall*. Figures are from an 8-core AMD EPYC VM that ran the three nodes and
the benchmark, at the larger size. Old and new ran alternately; each cell lists every run. The current figures are in
[earlier-figures.md](earlier-figures.md#single-calls).

The first run found no wrong answer. Three calls grew faster than their work (paging at a past revision, etcd's
candidate queue, etcd's whole range), and three stalled the loop for 140 ms to 1.9 s (that queue, mass expiry, watch bursts).

## Thousands of scans in one iteration

Each etcd candidate scans the queue for its predecessor, and one quorum confirmation released up to 4,096 such scans.
`TimeSlicer` now runs scans for 1 ms and then yields. Point reads and renewals do not wait behind them. It counts time
and not records, because the cost of a scan includes history and sorting. The simulator's clock does not count that
time, so `TimeSlicerTest` and the benchmark are what exercise the yield.

| 10,000 etcd candidates, ms | Before | After |
|---|---|---|
| Stall | 1,851, 671, 652 | 108, 64, 78 |
| Longest of the first 200 handoffs | 3,983, 8,107, 3,993 | 21, 27, 24 |
| Until all are queued | 4,218, 2,303, 2,241 | 3,093, 2,655, 2,958 |

"After" includes the bounded sort below. The queue is still quadratic: keys have no index by create revision, and one
would cost memory for every key. Native elections are linear.

`QueueIndex` later removed the scan. It indexes only prefixes of at least 64 ephemeral keys on which this read has occurred, so
other keys cost nothing, and it also serves the recipes inside etcd's clients.

## Paging at a past revision

Every page scanned all later changes and sorted those in its range. `list` reads each page after the first at a past
revision, so any listing under write load paid this. `UndoIndex` keeps the sorted changes for the next page, with the
corrections that etcd's per-page count needs.

| 50,000 overwritten keys in pages of 500 | ms |
|---|---|
| History of objects | 1,057, 1,352, 1,137 |
| Packed history, which copies on access | 3,550, 3,692 |
| Packed history with the index | 116, 413, 100, 118 |

The first page still builds the index in one step, with a stall of about 40 ms, which the history's 16 MiB bound. There
is one index per namespace, so concurrent listings at different revisions fall back to the old cost. Not tried: pinning a
copy of the tree for each listing, which would rule out overwriting records in place for as long as a client might continue.

## Watch fan-out

I expected the node to be the limit, and the first stalls seemed to confirm it. But the probe shared the client's event
loops; with a loop of its own, most of the time was in the client, whose cached pool woke one thread per watch.
`ElasticExecutor` starts workers one after another while tasks are queued, so a burst runs on a few threads and a blocked
listener still delays no other. A fixed pool would lose that property. The client also rebuilt each response in case a
revision spanned several, which no node ever sent; that code is gone. Splitting revisions instead would let a compaction
end a watch in the middle of a large deletion. A revision's events must therefore fit the client's frame limit of 512 MiB.

| 10,000 watchers, ms | Before | Client changes | Also one response per iteration, and sliced catch-up |
|---|---|---|---|
| One put until the last watcher, median | 43, 39, 31 | 16, 14, 9 | 13, 13, 8 |
| 100 puts until the last watcher | 688, 1,095, 546 | 568, 332, 329 | 188, 333, 208 |
| Stall during those | 145, 142, 73 | 181, 66, 65 | 19, 18, 25 |

One response per iteration alone left a stall of 79 ms in one run: catch-up had a budget of 65,536 changes per tick,
which took several times the 10 ms that its comment assumed. The two client changes were not measured apart.

## Mass expiry

All overdue sessions entered the log at once and were applied in one batch. Now at most 2,048 are in the log, and each
applied entry asks for the next confirmation without waiting for a tick.

| 40,000 sessions, ms | Before | After |
|---|---|---|
| Stall | 260, 324, 91 | 35, 31, 25 |
| From the deadline to the last deletion | 237, 390, 163 | 303, 323, 316 |

The last of 40,000 sessions that share one deadline in one namespace thus ends later than TTL + 250 ms. I accepted that,
because a stall of 300 ms affects every namespace on the loop.

## Start-up of the command line

The class loading log ended at 0.5 s, but the process took 0.8 s: an exiting JVM waits 300 ms for a thread in native code,
here the idle event loop. The command now stops its loop. `get` went from 863, 828 and 812 ms to 550, 428 and 487 ms.
Without epoll, with an unpooled allocator, or with a fixed Netty machine id it was no faster; huge pages added 0.1 s.

## Prefix deletion

Packing the history made each deletion copy and compare up to 128 keys of the revision that had written its key. A hash in
the change's marker skips them. Deleting 100,000 keys went from 536 and 754 ms to 128 and 63 ms, and its stall from 991 and
754 ms to 237 and 169 ms. Before the packing it took 38 ms, with a stall of 76 ms, in one run. A deletion is one atomic
entry, which the primary and then the backups apply without a break.

## Smaller changes

| Change | Gain |
|---|---|
| A snapshot copies mutable fields on the loop and encodes them on the checkpoint thread | Median `takeSnapshot`, in three runs: 7.8-8.7 to 1.6-4.8 ms with 40,000 sessions, and 5.7-10.9 to 2.0-3.4 ms with 40,000 shards. Still linear. |
| etcd's whole range no longer copies all earlier pages for each page | 1,000,000 keys: 2.6-2.8 s in three runs, and 1.7-2.7 s in seven. The ranges overlap; it still grows faster than the keys. |
| A sorted range with a limit keeps only `limit + 1` records | Memory follows the limit. No gain in time is shown: 55-70 ms against 21-62 ms for the oldest of 1,000,000 keys. |
| The client holds namespace handles weakly, and its core drops channels that were unused for a minute | Bounds memory; not timed. The first version could change the client id after a write of unknown outcome, which breaks write order. Such a channel now stays. |

## Left as it is

- In one of the three final runs, a Leader call behind the scans of 10,000 etcd candidates failed with UNAVAILABLE.
  They probably outlasted the API's timeout of 7 s: scans wait in order, and took 4-5 s in the other runs.
- One `watch` heap row of those runs was negative, and the documented figure omits it. The row is a difference of two
  live heaps, so memory that the node frees in between distorts it.
- The first member of a set of 40,000 shards receives all grants in one entry, which took 200-230 ms in cold code.
- Ten thousand native campaigns that arrive at once on one connection stall the loop for 60-190 ms.

## Second pass

The same kind of VM. Old and new ran alternately.

**etcd's queue is linear.** Queueing 2,500, 5,000 and 10,000 candidates took 375, 732 and 1,556 ms in the first round on a cluster, and 162, 476
and 845 ms in the second.

**Whole ranges grew faster than their size because of the collector,** in whichever process holds the result as objects. For the etcd API that
was the node. `RangeCall` now reads pages of 4,096 keys and keeps them encoded; the two were not measured apart.

| Whole range through etcd, ms | Before | After |
|---|---|---|
| 100,000 keys | 192, 104, 253 | 126, 96, 112 |
| 1,000,000 keys | 2,134, 2,278, 2,221 | 1,067, 1,054, 1,272 |

The rest is in the caller. With a pre-touched young generation of 6 GB there, ten times the keys took 11 times as long through the Java client instead of 16,
and 6.5 times in pages instead of 9.4, in one run each. A list that decodes its entries on access would only move that cost to the code that keeps them, so it was not built.

**The worst stall was a large shard set.** One entry ended the batch of joins and moved 40,000 shards in 430 ms, and their resignations then arrived at once.
The profile was flat, at about 10 µs per move. An entry now moves at most 1,024 shards or assigns 4,096 free ones, and restarts the batch's timer for the rest, which needs no new state.

| 1,000 workers join a set of 40,000 shards, ms | Before | After |
|---|---|---|
| Stall | 1,142, 926, 1,108 | 151, 183, 160 |
| Until the spread is even | 11,699, 9,623, 10,983 | 11,213, 9,271, 8,430 |

Steps of 256 moves, one per tick of 20 ms, would add 0.3 s to a cold start of 4,000 shards. The first join still creates all of a set's elections in one entry.
