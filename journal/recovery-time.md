# Recovery time under full load

**Problem.** In `recovery-under-load`, a replica of 50 MB must be normal within 5 s of its process's launch, after a reboot and after a
wipe. Its node recovers about 17 groups with 100-200 MB at once, on a machine that `forlane` and the proxies saturate. **The limit is
still missed.**

Each row is **one** full-size run. The rows marked * restarted one node by hand in a running scenario.

| Change, cumulative | Seed | Reboot (s) | Wipe (s) |
|---|---|---|---|
| All nodes on C1 in one scheduling group (fcc98fd) | 202 | 6.5 | 7.9 |
| One group per process, C2, the class data archive | 301 | 8.8 | 12.4 |
| Pacing up to 10 ms* | 301 | 8.0 | 8.4 |
| Not kept: C2's thread at `nice 19`* | 301 | 5.6 | 9.2 |
| C1 only in a process that starts under load* | 301 | 4.0 | 5.9, 6.9 |
| The archive is trained on a recovery | 301 | 4.6 | 7.3 |
| A download's window grows from 2 to 16 MiB, log replies have 4 MiB, and no pacing after large input | 302 | 6.2 | 6.5 |

The seeds differ in what else the node hosts, so the last row shows no gain. In the one before, the large namespace finished 3 s after
the small ones; in the last, 1 s after, beside a second large one. The group's p99 during the recovery was 1.5-1.7 times its baseline.

All rows but the first ran with starved proxies (`scenarios.md`), through which the transfers pass. No run has followed that fix.

## Profile

The limit is CPU. A wiped node's threads ran for 4.4 s and waited 1.4 times as long for a core, because they share one process's weight.

| Thread | CPU (s) | Work |
|---|---|---|
| Replica loop | 1.3-1.9 | Executes the logs after the checkpoints, and live traffic; 17% interpreted, 11% page faults, otherwise flat |
| C1 | 1.0 | With C2 as well, the compilers took 4.2 |
| Checkpoint | 0.7 | Writes, verifies and loads |
| Control loop | 0.6 | Gossip and 300 descriptors |
| Collector | 0.6 | Grows the heap from 64 MB |
| Main | 0.45 | JVM start and options |

After a reboot the node listens only when it has read its WAL, loaded every checkpoint and executed every log; the protocol then takes
0.8 s. Huge pages and a larger initial heap made the start slower or no faster, since the first touch of memory is slow on these VMs.

**Not tried,** with estimated savings: a fresh checkpoint at the source instead of an old one and its log (0.7 s of CPU); an ahead-of-time
cache for nodes (0.5 s); executing stored logs off the loop, or listening before they are executed (up to 2 s after a reboot). Counting
from the first accepted connection would pass the reboot, but is a weaker test.
