# A failover waited for the backlog of a whole load

**Found by** an independent tester (a model), on node processes.

**How it showed.** One client kept two transactions in flight that compared 100,000 keys, while the backups' nodes also served another namespace's scans. All load stopped, and the primary was killed.
The namespace was down for 13 s after 40 s of load, and for 39 s after 90 s. Every grant was lost, at a TTL of 10 s.

**Cause.** A backup acknowledges an entry when it is durable, and executes it later, in time slices. `WriteBacklog` limited only what the primary had not executed, and `ApplyQueue` only the bytes. A comparison is
a few bytes long. A new primary serves only after it has executed its whole log.

**Fix.** A backup whose oldest unexecuted entry is 100 ms old reports its lag and its progress to the other members on each tick (`ApplyLagReporter`). Meanwhile writes that visit more than 256 records may add half of the work
that it finishes; the primary refuses the others with `OVERLOADED` (`LaggingBackups`), which clients retry. A report lasts for 1 s, and that of a sick backup delays no write.
Above 500 ms, view changes and handovers skip the backup, and it does not count as caught up.

| Option | Result |
|---|---|
| Narrow the backup's receive window | Not built. That delays puts, but a comparison is no put, and the primary leaves such a backup behind after 2 s. |
| Let long writes wait in the group's queue | It bounded the lag, but the puts of all other clients waited behind them for over 200 ms, on 6 of 6 seeds. |
| Refuse all long writes while a backup lags (663def6d) | The first tester's scripts passed. A second tester paused a backup for 25 s: its backlog then blocked even a deletion of 300 keys for 13 to 15 s, and a failover to it took 16 to 24 s. |
| Admit half of its progress, and skip it in view changes | The deletions took at most 393 ms, and a kill cost no grant. A handover at SIGTERM still chose that backup: 33 s. |
| The same, and handovers skip it too | The handover cost no grant either, in three runs. A restarted backup with half a core still loaded for as long as the load lasted. |
| The same, and a backup also reports while it loads | It loaded in 21 s under that load. A third tester's `namespace transfer-primary` to a lagging backup still cost 20 to 25 s and all grants. |
| **The same, and every transfer waits for its target** | `requestedTransferWaitsForTheBacklogOfItsTarget` passes. |

**Cost.** Long writes run at the speed of the slowest healthy member, and at half of it while one catches up. A node is not ready while a replica lags by over 500 ms, as during a deletion of a million keys. A backup of 0.4.0 reports nothing.

**Tests:** `BackupLagTest`. Without the reports, its first failover fails on 6 of 6 seeds. The cases with a long backlog fail on 663def6d, for the backup that is next in turn. The restart fails on 3 of 4 seeds without the last change.

**Remains.** If both backups are sick, nothing bounds their lag. That was found by reading.
