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
| Restart | Truncate in place, or copy the live records into a new run | Copy, then switch by renaming the manifest. One mechanism truncates at the watermark, makes cached data durable (a second `fdatasync` does not, after a failed one), drops a torn tail and records the verdict. The cost is time and free space for the live log. |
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

The rejected options were reasoned about, not measured.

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
