# A failover waited for the backlog of a whole load

**Found by** an independent tester (a model), on node processes.

**How it showed.** One client kept two transactions in flight that compared 100,000 keys, while the backups' nodes also served another namespace's scans. All load stopped, and the primary was killed.
The namespace was down for 13 s after 40 s of load, and for 39 s after 90 s. Every grant was lost, at a TTL of 10 s.

**Cause.** A backup acknowledges an entry when it is durable, and executes it later, in time slices. `WriteBacklog` limited only what the primary had not executed, and `ApplyQueue` only the bytes. A comparison is
a few bytes long. A new primary serves only after it has executed its whole log.

**Fix.** A backup whose oldest unexecuted entry is 100 ms old tells the primary so on each tick (`ApplyLagReporter`). Meanwhile the primary refuses writes that visit more than 256 records with `OVERLOADED` (`LaggingBackups`),
which clients retry. A report lasts for 1 s. That of a sick backup is ignored, because a failover avoids it.

| Option | Result |
|---|---|
| Narrow the backup's receive window | Not built. That delays puts, but a comparison is no put, and the primary leaves such a backup behind after 2 s. |
| Let long writes wait in the group's queue | It bounded the lag, but the puts of all other clients waited behind them for over 200 ms, on 6 of 6 seeds. |
| **Refuse long writes** | Other clients' puts pass. The tester's script had no outage, failed call or lost grant after 60 s of load. |

**Cost.** Long writes run at the speed of the slowest healthy member. In the simulator, with backups three times slower than the primary, their rate fell from 34-76 to about 20 a second. A backup of 0.4.0 reports nothing.

**Test:** `BackupLagTest`. Without the reports, its failover fails on 6 of 6 seeds.
