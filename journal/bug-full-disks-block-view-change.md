# Full disks block a view change (open)

**Found by** an independent tester (a model).

**Symptom.** Three nodes held 140 MB of keys with 100 MiB of free disk each, and took ephemeral puts until those timed out. After the primary was killed, reads failed
for at least 118 s. `status` named the remedy, and they resumed 2 s after space was freed.

**Cause**, by reading. `EntryFilter` lets only the backup that the quorum needs exceed its limit. The other one falls behind, and refuses committed entries in the view change too.

**No fix was tried.** It would loosen the filter that keeps such a node from exhausting its memory, and that needs more testing than remained possible.

**Test.** `MemoryPressureTest.overcommittedGroupServesReadsAfterItsPrimaryFails` is expected to fail with seed 1. Seed 2 does not show the bug, and is skipped.
