# One member's nearly full disk stops all puts

**Found by:** An independent tester (a model). The fix for overwrites that fill the disk had caused it.

**Symptom.** With 60 MiB free on one backup and a namespace of 100 MB, every put to that node's namespaces timed out.

**Cause.** The node started no checkpoint that did not fit, so its log stayed at the limit and its window closed. Primaries waited for that window without a bound.

**Fix.** Such a node reports `cannot_free_log`. Primaries ignore its window while a majority of other members is reachable and has space, and it stays behind. If it
is a primary, it transfers that role. The error of a write that must still wait names the disk.

**Test.** `MemoryPressureTest.memberWithoutDiskSpaceForACheckpointStopsNoOverwrite`.

**Cost.** The group tolerates one failure fewer until the disk has room.
