# Baseline

The tag `baseline` is 42d2e6b, the first commit that ran `forlane` at full size without a violation.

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

## What overload showed

- **Probing multiplied the load.** At 31e94e5 the generators' loops used 5.4 cores for 38,000 ops/s. A call that waited more
  than 100-250 ms made its client poll every other member every 60 ms, over new connections. The client now asks one member
  first and adapts its timeout to the observed delay. One run with that change, and 17 cores taken by other work, achieved
  87,000 ops/s with 3.8 loop cores and no violation, but 9,149 sessions expired. That run also had an early form of the change
  to the stall signal, and the noise differed, so the gain of the probing change alone is not measured.
- **Busy loops were reported as stalled:** 3,098 of 3,647 failure verdicts at 31e94e5; see `../decisions/failure-detector.md`.
- **Compilation lasts minutes.** The C2 threads of 60 JVMs used 9.4 cores during the preload, and 4.3-4.7 cores still after
  the warm-up. Control loops used 1.1-1.4 cores. Stopping at C1 has not been tried.
- **Lagging watches were compacted,** 24 to 773 per run: history older than 5 s is kept only within 1 MiB.
- A wrong guess: that the generators merely lacked threads. Going from 10 to 15 and 16 loops did not raise the rate.
