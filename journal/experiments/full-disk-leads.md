# Two suspected leaks of disk space

A model had recorded both as untried leads. Neither is a leak, and both tests passed without a change.

**Spare WAL segments.** The WAL creates a segment only if none is spare, so spares add at most about one segment to its peak. Whenever it releases segments, it deletes the
spares beyond the larger of 16 (64 MiB) and the active count. `disk_bytes` counts them as used, and keeps the room for a checkpoint besides. Test:
`LocalStorageTest.deletesSpareSegmentsBeyondTheRetainedCountOnceTheLogShrinks`.

If other files fill the disk, the spares do stay, although their space might let a checkpoint fit; a restart frees them. I left that unchanged, because
they are the space into which the log can still grow without ENOSPC.

**The reservation of a stalled download.** A download fails after 1 s without a response from an unreachable source, and after 15 s from a reachable one. Closing
its receiver releases the reservation. A download whose chunks are still queued on a slow link keeps it, and needs it. Test:
`AbandonedTransferTest.stalledDownloadReleasesItsDiskReservation`, whose disk admits the second download only after that release.
