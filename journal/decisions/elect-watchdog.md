# Ending the command of `elect` in time

`elect` promises that its command ends before leadership can expire. A timer in the JVM covers a partition, but not the
failures of `elect` itself: after SIGSTOP, a long pause or SIGKILL, the command would run beside its successor.

| Option | Gap |
|---|---|
| A timer and `ProcessHandle.descendants()` | A paused or killed JVM; orphans, which leave the tree |
| The parent-death signal | A paused JVM; reaches only the direct child |
| A cgroup or PID namespace | Needs privileges |
| A watchdog process that reads deadlines from a pipe | Chosen |

Deadlines are absolute (`/proc/uptime`), because a relative one is stale if the JVM pauses just before it sends it. The
command stops itself until the watchdog has its first deadline. The JVM is a child subreaper, so while it runs it also
finds daemons. `ElectTest` partitions, pauses and kills a leader whose process tree ignores SIGTERM, and checks the tree
at the successor's grant.

## Finding the processes

The first watchdog killed the process group and the leader's descendants, on the wrong guess that only deliberate daemons
leave both. `(timeout 14 job &)` does too: `timeout` creates a process group, and the subshell's exit orphans it.

| Membership test | Misses |
|---|---|
| The session id | A process that calls `setsid` |
| Descendants of the JVM, a subreaper | Everything, once the JVM is killed |
| An environment variable | `env -i`, and servers that overwrite their environment with a process title. Not built |
| The watchdog as parent and subreaper | Nothing, but a shell cannot call `prctl`. Not built |
| A random soft `RLIMIT_LOCKS`, visible in `/proc/PID/limits` | A process that resets its limits, as PAM and a nested `elect` do |

The watchdog takes the union of the first two and the last, with all descendants. It stops them until a scan finds no new
one, and then kills them. To escape, a process must leave the session, lose its parent and reset its limits, and the JVM must be killed.

The timeout of `read` does not count a suspension of the host, so the watchdog reads `/proc/uptime` every 50 ms.
