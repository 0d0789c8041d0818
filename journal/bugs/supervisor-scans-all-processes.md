# `shards join` could not end a chain of forks on a busy host

**Found by** an independent tester (a model).

**Symptom.** A command had a descendant that forked and exited every millisecond. After the command's crash, `shards join` sent SIGKILL for 13 s without
hitting it. The shard stayed unserved until the watchdog's deadline, 16 s at a TTL of 20 s. With the reaper killed instead, the descendant ran until it ended by itself after 25 s.
No shard had a second owner, because the supervisor kept renewing. During that trial an unrelated `shards join --wait-ready -- false` on the host did not exit within 12 s; 75 repetitions without the chain did.

**Cause.** `ProcessHandle.children()` and `descendants()` read every process of the host, so each listed pid had exited before its signal. They also start again for as long as the number of processes
grows, which it did once the supervisor had to reap the orphans and was stuck in that scan. That second effect is inferred and was not traced. In a pid namespace with few processes the same trial ended after 3 s, which is why
`ElectTest.chainOfForksEndsBeforeTheLeaderResigns` did not show it; that test also accepts a chain that runs to its end.

**Fix.** `ProcessTree` reads `/proc/PID/task/*/children`, as the reaper and the watchdog do. It replaces the special case that avoided the scan after a crash. The scan remains for a list that cannot be read.

**Test.** `SupervisorExitTest.chainOfForksOnABusyHostEndsBeforeTheWatchdogsDeadline`. In its scenario, run by hand, the supervisor exited after 1.1 s with the fix, also with a killed reaper, and not within 25 s without it.
