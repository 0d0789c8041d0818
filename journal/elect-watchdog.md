# Ending the command of `elect` in time

`elect` promises that its command ends before leadership can expire. A timer in the JVM covers a partition, but not the
failures of `elect` itself: after SIGSTOP, a long pause or SIGKILL, the command would run beside its successor.

| Option | Gap |
|---|---|
| A timer and `ProcessHandle.descendants()` | A paused or killed JVM; orphans, which leave the tree |
| The parent-death signal | A paused JVM; reaches only the direct child |
| A cgroup or PID namespace | Needs privileges |
| A watchdog process that reads deadlines from a pipe | Chosen. Misses only a daemon outside both the process group and the tree, while the JVM is also down |

Deadlines are absolute (`/proc/uptime`), because a relative one is stale if the JVM pauses just before it sends it. The
command stops itself until the watchdog has its first deadline. The JVM is a child subreaper, so while it runs it also
finds daemons. `ElectTest` partitions, pauses and kills a leader whose process tree ignores SIGTERM, and checks the tree
at the successor's grant.
