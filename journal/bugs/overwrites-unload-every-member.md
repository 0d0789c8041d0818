# Overwrites on a full node unloaded every member

**Found by** an independent tester, on three processes with 256 MiB that were filled up to their reserve.

**Symptom.** Clients overwrote large values with values of the same size. With `keep_value` puts, both running backups dropped their state. With plain puts, no member loaded it after all were killed.
The namespace stayed down until a heap grew.

**Cause.** Admission and loading had unrelated limits. The state may take 80% of the heap, and writes wait only once the total has 88%. But state plus history had to stay below 82% to load, and below 84% to stay loaded.
Every replay passes through the same peak of the history. The copies of `keep_value` puts were in no account until they had executed, and a primary measured itself only at its ticks.

**Fix.** [One limit for the whole heap](../decisions/load-limits.md), above the point at which the receive window closes. A primary reports its growth after each entry and its unapplied copies after each iteration.
The backlog of bulk writes and copies is at most a 16th of the room of the fullest member.

**Test.** `FullNodeRestartTest.overwritesOfAFullNodeUnloadNoMemberAndPreventNoRestart`, and `FullNodeCrashTest` on real processes. Both of the tester's scripts pass.

**Cost.** A full node with 256 MiB has one large write per namespace in flight, or about 0.4 to 1 MB of small ones, instead of 8 MiB. The effect on its throughput was not measured.
