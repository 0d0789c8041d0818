# A view change gives a member the entries that it has refused

**Found by:** An independent tester (a model), as a lead.

**Symptom.** A node with a heap of 128 MiB returned to 25 namespaces of shard sets. Its `memory_bytes` grew from 104 to 249 MiB with view changes and a restart, and its live
heap from 37 to 84 MB. It did not exit, also when the workers' sessions ended.

**Cause.** `EntryFilter` passed every `StartView`. That message has at most 256 KiB of entries, but one short join can add megabytes.

**Fix.** If the effects of those entries exceed their length by over 64 KiB and do not fit, the filter removes the entries. The result equals the primary's
probe, so the backup fetches them through `NewState`, which is filtered.

A backup that refuses entries stops counting as caught up once its acknowledgements stall (`BackupProgress.isResponsive`), and can be replaced.

**Test.** `MemoryPressureTest.backupThatStaysBehindRefusesTheSameEntriesInViewChanges`, which reached 36 MB of a limit of 8 MiB without the fix, and
`backupThatRefusesShardEntriesCanBeReplaced`. With the fix, the real node ended at 94 MiB and a live heap of 37 MB.

**Cost.** Such a member stays outside the new view until the entries fit. A full member can need one more round trip to enter a view.
