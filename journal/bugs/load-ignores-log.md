# An unloaded member exited with OutOfMemoryError at every start

**Found by** an independent tester, with one node of 256 MiB beside two larger ones.

**Symptom.** The member had a checkpoint of about 180 MiB and a log of 55 to 71 MiB. It exited 2 s after each start.

**Cause.** The load limit counted states and histories, but not the logs in memory. The log of an unloaded member can take 35% of the heap.

**Fix.** A load counts [everything in the heap](../decisions/load-limits.md), at its start and at each step of the decoding. A member whose state would fit without its log keeps that room, and loads the primary's next checkpoint.

My first version reserved the checkpoint's size before the stored log was in the account, and checked only bytes beyond that reservation. It would have decoded the same checkpoint.

**Test.** `FullNodeRestartTest.memberLoadsNoCheckpointThatDoesNotFitBesideItsLog`. The tester's script passes with 12 restarts.

**Cost.** A load that fails now reaches up to 96% of the accounted heap first.
