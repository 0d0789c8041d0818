# Thirty minutes of steady load

`bench forlane-small --duration 30m` at 3c32644, six nodes and the generator on one 8-core VM. It held 14,503 ops/s with no
failed operation, view change or expired session, and no violation in 31.5 million operations. The p99 was 5.2 ms for reads
and 6.9 ms for writes.

| Mean per node | 3 min | 9 min | 15 min | 21 min | 30 min |
|---|---|---|---|---|---|
| RSS, MB | 840 | 1,060 | 1,179 | 1,184 | 1,186 |
| File descriptors | 664 | 664 | 664 | 664 | 664 |
| Data directory, MB | 228 | 225 | 253 | 234 | 269 |

The heap after a collection averaged 536, 539, 538, 517 and 522 MB in the five-minute windows from minute 5 to minute 30.
That includes old garbage; its minimum was 275-342 MB, for about 113 MB of stored values per node. The RSS grows until G1
has touched its whole heap, and is flat from minute 15.

The run reported an infinite p99 for handoffs, as if some shards had never found a successor. The measurement scanned the
history while leaders were still replacing their records, and missed those that moved behind the scan. In runs of 200 s with
600 resignations a minute, the old scan reported a missing successor in one run of three. The corrected scan reported none in
three runs, whose 5,981 handoffs took at most 35 ms, with a p99 of 1.3-16 ms.

A second run, at c04b989 on a 32-core VM with other work beside it, also had no failed operation, view change, expired session or violation. Its
929 handoffs took at most 14 ms. Each node held 640 file descriptors and 227-282 MB on disk, and its RSS reached 1,191 MB in minute 21 and 1,197 in
minute 30. In the four windows from minute 10, the mean heap after a collection rose from 533 to 570 MB, but its minimum was 295, 299, 289 and 285 MB.
