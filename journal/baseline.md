# Baseline

`bin/viewstamp-test bench forlane` on one 32-core VM (AMD EPYC, 125 GiB, JDK 25) with default JVM options. The machine was
shared with other work, which took 12 to 16 cores during every run, so these figures show behaviour under CPU shortage and
say little about an idle machine.

| Commit | Checked operations | Violations | Achieved of 145,000 ops/s | Node and generator cores | View numbers | Sessions expired |
|---|---|---|---|---|---|---|
| 42d2e6b | 18.4 million | 0 | 83,000 | 12.2 and 5.4 | 213 | 161 |
| 499d7b2 | 22.4 million | 0 | 63,000 | 12.3 and 6.3 | 504 | 14,088 |
| 31e94e5 | 23.0 million | 0 | 38,000 | 12.1 and 6.4 | 2,078 | 436 |

No run reached the full rate, so every p99 is infinite. `forlane-small` at 42d2e6b ran at its full 14,600 ops/s without a
failure or view change: p99 6.1 ms for reads and 8.2 ms for writes, 4.7 node cores, 10 s after the start of load.
