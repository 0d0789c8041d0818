# A slow or paused full node exits, and again at each start

**Found by:** CI, where `full-nodes --small` failed intermittently, and an independent tester (a model).

**Symptom.** A node exited with `OutOfMemoryError` during a fill. The scenario failed in 4 of 8 runs on a busy machine, and in 8 of 8 with n3 paused
for 0.5 s of every 0.8 s during the fills.

**Cause.** Primaries ignore the window of a silent member after 400 ms, and its capacity while it is unreachable. The member accepted every Prepare.
The limits also left no slack for the WAL's queue and the young generation.

**Fix.** `EntryFilter` estimates the effect of each received entry, and accepts only the prefix that fits. It always passes on the commit number. It
accepts an entry that stays uncommitted, since the group then needs this member and a compaction may be behind the entry. A member that stays behind
says so in its capacity report. Its primaries then trim their logs and write a checkpoint after a deletion, because the member could never reach that
deletion through the log. Until its own checkpoints are decoded, a restarted node assumes three times their file size. The plan keeps a slack of 48
MiB and 5%, within 15 to 25% of the heap.

Rejected by reasoning: counting a member's lag against its free memory on the primary. Several primaries spend the same room, and a multiple of the
lag would refuse writes to nodes with plenty.

**Failed attempts.** The first filter had three faults, of which a run with a rebooted full node showed two. The repeated requests of a recovering
member kept the primary's log pinned, so it was never offered the checkpoint. Its history, which no compaction reached, kept the node's window closed; it
now counts as state. And the first 16 KiB of any message passed, so small overwrites added history without a limit. Then three restarts took such a node from 178 to
227 MiB of its 232: it accepted checkpoints while its own states counted only with their file sizes. The stored log and an unloaded state now count too.

**Test.** `MemoryPressureTest.pausedBackup...`, `MemoryLedgerTest`.

**Cost.** Below 512 MiB, new keys are refused at as little as 60% of the heap instead of 75%; the scenario stores about 117 MB instead of 146 MB. Backups decode each entry
twice.

At first larger heaps had 70% too. They need the slack, but not 8% between the target of the checkpoints and the total at which writes wait: 3% of 512 MiB is
nearly as much as 8% of 256 MiB. They now have 75% again, and writes wait at the same total. At 256 MiB, 75% is 174 MiB; with 24 MiB of an empty node, 48 MiB of
young generation and 16 MiB of buffers, that exceeds the heap before any log.

`MemoryBudgetTest` simulates a heap of 4 MiB and required the limit of 75%. Its heap grew to 5 MiB, so that the limit stays 3 MiB and its workloads still meet
that limit where they did; its bound for a returning backup is 80% of the larger heap. Giving 4 MiB the proportions of a large heap failed: the allowance for
small writes is then 2% of the heap per update, and a backup falls behind. `MemoryLedgerTest` checks the limits of real heaps.
