# Proof of exit

A killed worker's shards were unserved for the rest of its TTL: 9.2 s at the default, and 1.9 s in [the baseline](../experiments/ownership-baseline.md) with a TTL of 2 s.
A shorter TTL costs healthy workers their shards. But the host's kernel knows within milliseconds that the process is gone, so an agent on that host can say so.

## What proves an exit

| Signal | Why it is not enough |
|---|---|
| The connection to the cluster closes | A proxy, a reset or a node's restart closes it too. |
| The socket to the agent closes | `exec` closes it, and the process lives on. |
| `/proc/PID` is missing | So it is with `hidepid`, and in another pid namespace. A pid can be reused. |
| A pidfd becomes readable | A forked child may continue the work. |
| The pidfd **and** the closed socket | Chosen |

The client describes itself by boot id, pid namespace and pid, and the agent compares that with `SO_PEERCRED`. The pid alone fails for a proxy in another container, where both are
often process 1. The namespace alone fails for a socket that is forwarded from another host, because the first namespace has the same inode everywhere. The start time would need no
privilege, but has a resolution of 10 ms, and two containers of one pod can start within that.

`SO_PEERPIDFD` would avoid the race between the connection and `pidfd_open`, but needs Linux 6.5. The race is harmless: a pidfd of a later process with that pid can only
fire after the client's exit.

## The request

The first plan was a command in a `Write`. That needs a client-table entry and so the write right, and would put the secret and every wrong guess into the log. `report_exit` is instead a request
like a renewal. The primary checks the secret, which is safe even if it is deposed, because a session's hash never changes. It then logs the existing entry `expire_sessions`. So an exit executes
exactly as an expiry does, and the planner's grants follow in the next commit.

An agent has no rights, but must find the group. A client without the read right is now told the route if it presents both the name and the group id. Group ids are sequential, so this reveals
whether a guessed name exists. The alternatives were worse: routes from the worker go stale, and allowing only credentials without any right makes a right take an ability away.

## Supervisors

The exit of `shards join` says nothing about its command, which the watchdog kills a little later, or never.

| Option | Gap |
|---|---|
| The command inherits the socket | Python's `subprocess` and every daemon close it. Unsound. |
| The reaper's pidfd | SIGKILL ends the reaper too, and its orphans live on. Unsound. |
| An empty cgroup | Needs a delegated cgroup, which a shell or a container rarely has. |
| A new pid namespace | Needs user namespaces, and changes the command's pids, users and `sudo`. |
| The hang-up of a seccomp listener, when the last process with its filter is gone | Sound for every kind of kill. But it needs `no_new_privs`, which silently breaks `sudo` and `ping` in the command, and it does not nest. Not built |
| **The reaper says so** | Chosen. No proof if the reaper is killed. |

The reaper is a child subreaper, so an empty list of its children proves that no descendant is left. It then writes a random token to a FIFO beside the agent's socket. A shell cannot
open a Unix socket, and an inherited one would not survive the agent's restart. `dd oflag=nonblock` does the write, because a redirection blocks without a reader or on a full FIFO.
The watchdog used to kill the reaper with the tree, and now lets it finish.

A candidate of `elect` has no reaper yet. Telling the agent when the command starts would need an acknowledgement, and so let a hung agent block the start. Instead a placeholder shell writes
the same token if the JVM dies, and is killed before the reaper starts.

A container's end kills the reaper with everything else. The kernel reports the exit of a pid namespace's first process only after all others, so an agent above the container accepts that
in place of the token. What remains without a proof is SIGKILL for all processes without a pid namespace, as by `systemctl kill --signal KILL`.

**The benchmark's `kill` phase changed for this.** Under `shards join` it killed the reaper and the watchdog too. It now kills the supervisor and the application, and `kill-all` keeps the earlier fault.

When the command crashes, `shards join` sends the report itself, with or without an agent. [The measurements](../experiments/agent-kills.md) give the reason.

## Subprocesses of native clients

A Java worker passed its leadership deadline to a subprocess and was killed. The agent moved its shard, and the subprocess worked for another 6 to 7 s. A library has no reaper, so the agent must find the subprocesses itself.

| Option | Gap |
|---|---|
| List the children at the exit | The kernel has already passed them to an ancestor. |
| Sample the descendants | It misses those of the last interval, and every daemon. It costs a read per thread and sample. |
| The kernel's process connector | It works only in the first pid and network namespaces. |
| The client marks itself | Java 17 and Node can set nothing that a subprocess inherits. |
| Wait for each later orphan or sibling in the cgroup | Needs no right, and is precise for services and containers. Elsewhere unrelated programs would cost the TTL. It is the rule without a marker. |
| **The agent sets a marker with `prlimit`** | Chosen. Every later descendant inherits it, and nothing is sampled. |

The marker is the soft `RLIMIT_RSS`, because the watchdog uses `RLIMIT_LOCKS`. At the exit, every surviving subprocess is a child of one of the worker's ancestors or of [its pid namespace's first process](../bugs/agent-misses-subprocesses-in-pods.md), or below such a child, so the agent reads only the limits of those children.
It waits on the pidfd of a marked one, and then looks again.

From SIGKILL to the agent's log of the report, in ms: medians of 6 kills, for two alternating runs on four cores at a load average of about 80 on 32.

| Agent | No sibling | 300 siblings |
|---|---|---|
| 0.4.0 | 11; 9 | 9; 9 |
| Listing the children of every thread of each ancestor | 24; 32 | 57; 93 |
| Only those of the first thread, which adopts the orphans (chosen) | 16; 14 | 47; 49 |

A daemon that had left its parent before the registration has neither the marker nor a link to the worker. Nothing then tells it from an unrelated process, so it stays uncovered.

## Health checks

`--wait-ready` starts the command before the join. Heartbeats are timed in the JVM and not by the watchdog, and count only the time in which the JVM runs: after its own pause, an answer may lie
unread in the pipe. A serial command answers a heartbeat only after all earlier events. Answers to releases therefore restart the timeout. `acquired` has no answer, so every 16th is followed by a
heartbeat. One after each would multiply the cost of a command whose heartbeat checks a database.

`elect` gets neither option. Its command starts only after the grant, so there is nothing to be ready for, and it keeps the standard streams, so there is no channel for events. A set with one shard is an
election with both.

## Memory

Resident size of an agent after one report, without TLS, in MiB. One run each.

| Options | Resident | Of that private |
|---|---|---|
| `-Xint`, a small serial heap, the launcher's class data archive | 92.7 | 63.0 |
| The same with `ArchiveRelocationMode=0` | 92.6 | 31.6 |
| The JDK's archive only, not relocated | 65.9 | 38.6 |
| No archive | 64.2 | 45.8 |
| With `TrimNativeHeapInterval`, or `MALLOC_ARENA_MAX=1` | No change | |
| With unpooled buffers | 63.4 | 45.1 |
| That with C1 instead of `-Xint` | 68.3 | 49.2 |
| With a heap that shrinks at once, and an early full collection (chosen) | 62.2 | 43.7 |

With TLS the chosen options take 73.1 MiB, 52.1 of them private.

The wrong guess was that the archive saves memory. It holds the node's classes too, 56 MiB, and relocation or fault-around makes all of it resident. What remains is 3,600 classes (25 MiB), the JVM's own
code (15 MiB, shared with other JVMs) and 9 MiB of heap. A much smaller agent would need its own client without Netty and protobuf, which would repeat the routing, retries and TLS.

A second series tried to bring the agent with TLS from 73.2 MiB to 64. One run each, after one report:

| Change | Resident | Private |
|---|---|---|
| The JDK's TLS instead of BoringSSL | 72.3 | 53.4 |
| Small symbol and string tables, no soft references, a metaspace that shrinks | 71.9 | 50.8 |
| No generated classes for downcalls and reflection | 73.0 | 52.0 |
| No compiled lambda forms, one processor | 73.0 | 52.0 |
| The launcher's archive, not relocated | 74.6 | 44.6 |
| No bytecode verification, which is unacceptable anyway | 70.6 | 49.8 |

A third series started from 73.9 MiB:

| Change | Resident | Private |
|---|---|---|
| Only the jars from which the agent loads a class, because each opened jar keeps its directory in the heap | 70.3 | 49.2 |
| That with an archive of only the agent's classes, not relocated | 73.4 | 29.8 |

The first needs a list of jars in the launcher, where a missing one fails only on a rare path. The second needs a second training run, and saves only if a host has several agents.

None was kept. Native memory tracking shows 24.6 MiB of metaspace, 6.3 of symbols, 8.8 of heap and 2.5 of code; the JVM's library adds 15.0 and other shared files 6. No library has a tenth of the classes.
So the JVM's own code and the classes are 46 MiB, which only fewer classes or a native image would reduce. **The target is missed with TLS.**
