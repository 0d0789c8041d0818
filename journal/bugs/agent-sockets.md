# Faults around the agent's socket

**Found by** an independent tester (a model). None ends a live session.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A running agent became unreachable when its predecessor stopped. | After someone had deleted the first agent's socket, a second one started there. The first deleted both files by name. | An agent deletes them only if the socket's inode is its own. | `AgentTest.stoppingAgentKeepsTheFilesOfItsSuccessor` |
| 2,000 clients took 21 s to register, as they must after a restart of the agent. | It accepted one connection per poll, and each poll visits all connections in interpreted code. | It accepts all pending connections. They then took 1.4 s (one run each, on a busy machine). | `AgentTest.pendingConnectionsAreAllAccepted` checks the result, and not the speed. |
| `ClientBuilder.build()` threw `InvalidPathException` for a non-ASCII `VIEWSTAMP_AGENT` in the C locale. | The JVM cannot encode that path. | The client logs its usual warning, and the TTL applies. | `AgentRegistrarTest` |
| `--socket FILE/agent.sock` printed two paths and no cause. | The JDK's message is only the path. | The error says that the file is not a directory. | `AgentTest.fileInsteadOfTheSocketDirectoryIsNamed` |

## Limits that the manual now states

- An agent reports nothing to a cluster that was created anew at the same addresses, until its restart. Its log names both cluster ids. Replacing its client after failed probes was rejected:
  in a long outage that would discard the known routes, and the configured endpoints may be obsolete.
- With a symbolic link to the socket, the reaper does not find the FIFO, so a killed supervisor keeps its TTL.
- A forked child delays the proof only while it shares the current connection. After a restart of the agent, the session of a killed Python parent ended in 13 ms although its child lived. The child owns no grant.
- One process with 65,000 sessions delayed the next report by 22 s. The agent survived with its heap of 96 MiB. That was [fixed later](agent-report-queue.md).

## What held

Real processes on four cores of an oversubscribed machine, one trial each. A descendant wrote a timestamp every millisecond, which was compared with the successor's grant.

| Trial | Result |
|---|---|
| SIGKILL for `shards join`: with a plain child, a daemon, a chain of forks or a nested pid namespace; during a release; with the reaper stopped | Granted after 30-80 ms, always after the last timestamp |
| SIGKILL for the reaper, with a daemon | The same order |
| SIGKILL for `elect`: after an agent's restart; as process 1; with a relative socket path, `TMOUT` and `POSIXLY_CORRECT` | Ended after 31-47 ms |
| Python: `exec` from a second thread; a `multiprocessing` child that outlives its parent | The session stayed until the last exit. |
| Python: killed in a pid namespace with and without its own `/proc`, and during `close()` | Ended after 10-23 ms |
| TLS and an agent without rights: plain; primary killed; primary paused; after a restore | Ended after 45, 129, 252 and 23 ms. The exit of a process from before the restore did not end the new holder's session. |
| A stopped agent; a supervisor with 4,000 shards and `--heartbeat-timeout 300ms` paused for 2 s | No effect on the worker |
| Four agents started at once on one path | One listened, and three named the cause. |
