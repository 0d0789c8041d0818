# The write-ahead log

## Problem

All groups of a node share one sync, and up to 60 nodes share one disk. A sync in a growing file costs two to three
times one in a prewritten file. A restart must tell a torn final write, which is no loss, from damage or an old copy,
which is. It must also never act on bytes that exist only in the page cache.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| Unit of writing | Records with their own checksums, or block-aligned frames | Frames of at most 1 MiB, each synced before the next. No write touches a durable sector, only the last frame can be torn, and any later valid header proves that an invalid frame is damage. Records span frames, so a 50 MB write is atomic with a 1 MiB buffer. The cost is padding: a lone append occupies 4 KiB. |
| Who encodes | The event loop, or the writer | The writer. An append queues references under one short lock. |
| Recycling | Rename old segments, or keep their names | Keep the names, so rotation needs no directory sync. Frames carry a random run id and a sequence number, which order the files and invalidate old content. The last frame of a segment names the next one, which reveals a missing tail segment. |
| Restart | Truncate in place, or copy the live records into a new run | Copy, then switch by renaming the manifest. One mechanism truncates at the watermark, makes cached data durable (a second `fdatasync` does not, after a failed one), drops a torn tail and records the verdict. The cost is time and free space for the live log. From feature level 4, a start [inherits the synced frames](inherited-runs.md) instead. |
| A second restart | No watermark until the node confirms that all groups are recovering, or a verdict per group in the log | Per group, cleared by that group's next metadata write. The node cannot forget a call, and a stale verdict survives a reboot. |
| Publishing a checkpoint | Rename, or a unique name in the log | A unique name. A received and a local checkpoint of one op-number cannot replace each other under a reader. |
| Damage inside the log | Keep the groups that were rewritten after it, or report all as corrupt | All. It is rare, and the node already counts as one loss. |

A group is asked to rewrite once the log exceeds both 64 MiB and three times its live bytes.

## Measurements

One writer on a shared 32-core VM, direct I/O, 300-byte entries, three runs each:

| Case | Result |
|---|---|
| One append at a time, until reported durable | p50 227-239 µs, p99 495-816 µs; the disk's own sync takes about 200 µs |
| One producer, 2 MiB pending | 1.0-2.0 million appends/s; about 1,900 per sync |
| First start; restart with 50 MB of live log (one run) | 67 ms; 524 ms |

The rejected options above were reasoned about, not measured. Those below are in bee5795, and 1ad0b53 removes them;
[comparison-method.md](comparison-method.md) has the set-up.

## Direct or buffered I/O

All three write prewritten segments. `dsync` opens them with `O_DIRECT` and `O_DSYNC`, which saves the `fdatasync` call.

| Workload | I/O | Cores | Write p50 (ms) | Write p99 (ms) |
|---|---|---|---|---|
| `forlane` | **Direct** | 18.5 (18.4-19.9) | 17.4 (13.5-33.0) | 65 (45-194) |
| | Buffered | 18.7 (18.6-18.9) | 18.5 (15.4-21.9) | 73 (45-100) |
| | `dsync` | 18.3 (17.7-19.0) | 15.9 (14.1-21.8) | 54 (36-113) |
| `capacity` | **Direct** | 9.6 (9.5-9.7) | 3.8 (3.5-4.4) | 9.1 (8.7-12.5) |
| | Buffered | 9.9 (9.4-10.0) | 5.5 (3.8-5.6) | 17 (11-21) |
| | `dsync` | 9.5 (9.4-9.5) | 3.5 (3.3-5.2) | 10 (7-22) |
| `forlane-small` | **Direct** | 3.6 (3.4-4.1) | 1.5 (1.4-2.5) | 5.1 (4.7-12.3) |
| | Buffered | 3.8 (3.8-3.9) | 1.8 (1.7-2.0) | 9.4 (7.6-21.5) |
| | `dsync` | 3.8 (3.4-3.9) | 1.8 (1.4-2.0) | 7.8 (4.1-11.9) |

Direct I/O stays. The ranges overlap, but buffered I/O has the worse median in every cell; it remains only as the fallback for a file
system without direct I/O. `dsync` shows no consistent gain. It may gain on a disk with forced unit access, which was not measured.

## One WAL per node or per loop

The nodes of `forlane` have one loop, so only `capacity` differs. The prototype (`loopwal`) gives each of the three loops its own WAL and
writer thread. Three alternating runs at 600,000 ops/s:

| One WAL per | Cores | Write p50 (ms) | Write p99 (ms) |
|---|---|---|---|
| **Node** | 9.98, 9.87, 10.01 | 4.6, 4.1, 4.5 | 25, 23, 20 |
| Loop | 9.99, 9.93, 9.83 | 4.2, 3.9, 3.5 | 129, 17, 13 |

I expected the extra syncs to cost CPU time, and they did not. A WAL per loop lowered the write p50 in all three pairs, by 0.2-0.9 ms.
With two loops at 40,000 ops/s on 8 cores it did not: 2.8-3.1 ms against 2.7-3.0.

One per node stays. The gain is about a tenth of the write latency at high load. The cost is a new directory format that depends on the loop
count, a watermark and a damage verdict per WAL, and a migration whenever `--event-loops` changes; the prototype has none of these.

## Limits

- Without a watermark, damage to the last frame looks like a torn write. The start is then unverified, so the replica
  recovers anyway, but it does not know that it has lost state.
- A process killed between the new manifest and the new watermark restarts as unverified.
- A damaged manifest makes the whole directory count as empty. The files are kept in `damaged/`.

## Evidence

`StorageCrashTest` crashes, fails or damages a seeded workload at every file operation and sector. It passed at its
first run, so four defects were inserted one at a time to show that it can fail. It caught each: no directory sync for
a checkpoint, recycling a segment before the manifest is written, ignoring a missing tail segment, and forgetting the
recorded verdict.
