# Restarts used up the last free space of a disk

**Found by** an independent tester (a model), by reading how a start [inherits the WAL](../decisions/inherited-runs.md).

**Symptom.** One node held one key, and another file left 26 MiB of its file system free. Each restart took 4 MiB. Puts failed after the fourth, and the seventh start failed with
`No space left on device`, as did every retry. Release 0.3.0 restarted ten times in the same set-up, and kept its 26 MiB. No data was lost.

**Cause.** Each run begins a new segment, and an inherited run keeps its last one, however little of it is used. Only the ninth start copied the logs, which freed those segments.
A reopening after a storage failure is a start too, so a disk that is nearly full causes such a series by itself.

**Fix.** A start also copies the logs if they are smaller than one segment per inherited run. That copy is below 28 MiB, and the unused parts of segments exceed the logs by at most one segment.

| Option | Why not |
|---|---|
| Truncate the last segment of an inherited run | It would leave no unused space at all. But a start would then write to the files that prove the previous run, and `DataFile` has no truncation. Not built. |
| Also copy at the first restart, if the logs are smaller than a segment | Small clusters, and so most tests, would never inherit a run. |

**Remaining limit.** A start that inherits keeps one segment more than one that copies. With less than 8 MiB free, a second restart can fail where that of 0.3.0 did not.

**Tests.** `InheritedRunTest.startsWithAnEmptyLogKeepAtMostTwoSegments`. The logs of that class's random workload are small, so its restarts now also run beside a large log, which keeps eight inherited runs covered.
