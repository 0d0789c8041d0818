# Traffic probes suspect a primary whose packet rate is exhausted

**Open.** `OverloadTest.exhaustedPacketRateCostsNoGoodputSessionOrView` has a needless view change in about 5% of its seeds. Any change of timing moves the failure to other seeds. No other assertion of that test failed.

| Variant of a3ed3362's server, seeds 1 to 48 | Failing seeds |
|---|---|
| Unchanged | 2, 42 |
| Read rounds that never leave a backup after 10 ms | 2, 42 |
| That, and no shared batches of gets | 28, 30, 41, 46 |
| Unchanged, with the attempt below | None |
| No shared batches, with the attempt below | 28, 30, 41 |

**Cause.** In the two traced seeds, the verdict "its traffic stopped and a probe timed out" falls on the saturated node several times in 8 s, after 50 to 130 ms of silence, and is withdrawn 2 to 70 ms later.
That node queues packets for up to 100 ms and then drops them. A view change follows when the verdicts of both backups overlap. `FailureDetector.computeToleratedStall` ignores the suspect's own delays on purpose, so that a starved
primary cannot raise its own timeout. Here those delays are about 100 ms, and a view change only moves the load to the next node.

**A failed attempt.** Tolerating twice the suspect's recent delay, less the delay that it reports itself, lowered the failures from 6 to 3 of 96 runs. That is within chance, and it would slow the detection after each short partition. It was left out then.

**Later.** [A similar rule](../decisions/failure-detector.md#slow-is-not-dead) is now in the code, and 1 of 48 seeds has a view change. In the traced seeds the first silence comes within 0.2 s of the onset, so at most one late heartbeat precedes it.
