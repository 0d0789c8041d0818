# A continuous backup made all view changes start at once

**Found by.** A review of 0.4.0 (a model).

**Symptom.** In the simulator, a client watched 3,000 namespaces and read their revisions every 800 ms, as `backup --follow` does. After a kill, all 1,001 views started before a write of the one namespace in use completed.

**Cause.** Groups with a client are exempt from the [limits on mass events](../decisions/idle-groups.md#events-that-concern-every-group), and every group had one.

**Fix.** On a loop with over 512 groups, a group also needs a use in the last 20 s: an entry, a note, or a request other than a watch or `get_namespace_info` (`TickScheduler.Entry.isForeground`).

| Two seeds, with CPU costs five times a server's | Views started before the write completed | Time of the write (ms) |
|---|---|---|
| Before | 1,001; 1,001 | 60; 80 |
| After | 124; 69 | 40; 40 |

The follower's own retries still wake its groups, which then take turns at 256 per tick. It was not measured on node processes.

**Test.** `TickSchedulerTest`. The simulation above takes minutes, so it is no test.

**Cost.** On such a loop, a backup does not see the reads at its primary. A group with only reads starts its view change at the tick after a client's request reaches a backup, instead of at the verdict.
