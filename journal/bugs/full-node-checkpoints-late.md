# A nearly full node began its checkpoints late

**Found by** `MemoryBudgetTest`, whose bound of 545 KB on the log and the history failed for about one seed in 80.

**Cause.** [The earlier entry](loosened-memory-checks.md) blames writes that outpace a running checkpoint. A trace showed that those checkpoints take under 10 ms, and start late:

- Only a tick started one, and a burst writes more than the log's whole limit between two ticks.
- The threshold was half of the largest log, and lasted for 100 ms. An overlong log thus raised it to 323 KB, above the limit of 245 KB.

**Fix.** While memory is short, a group also considers a checkpoint at the end of an iteration. The threshold is at most the size at which checkpoints begin.

| 200 seeds | Beyond the bound | Largest (KB) |
|---|---|---|
| Before | 3 | 648 |
| Only the threshold | 4 | 634 |
| Only the earlier start | 0 | 516 |
| Both | 0 | 466 |

**Cost.** More checkpoints on a nearly full node under fast writes.

**Tests.** `MemoryBudgetTest`, unchanged, with `-Dfailures.seedCount=200`, and `MemoryLedgerTest.overlongLogDoesNotRaiseTheCheckpointThreshold`.
