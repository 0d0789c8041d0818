# Attempts to get two owners from the Node and Python clients

None succeeded. The tester had written neither client.

## Method

A worker process held an election and the only shard of a set, with a TTL of 2 s and an agent. A second process waited for both. Every 5 ms, and inside each blocking loop, both ran each kind of check: `isLeader`, `isOwner`,
and in Node also `signal.aborted` and `throwIfAborted`. They recorded the host's monotonic clock before and after each positive check. Two owners means that a positive check of a token began after one of a greater token had ended.
The gap is the least time between the two. The load average was about 30 on 32 cores.

**Control.** A worker that trusts a flag, which the `abort` event clears, was an owner 2.5 s after its successor had started. So the checker can fail.

| Client | Fault | Gap in ms |
|---|---|---|
| Node | The loop is blocked for 4 s by a loop of checks, a chain of microtasks, `Atomics.wait` or `execSync` | 219-1,443 |
| | Blocks of 1.1 to 2.05 s around the deadline, 3 ms apart | 3,853-5,820 |
| | A block directly after `close`, or 1 ms after `close` or `leave` | 12-1,972 |
| | SIGSTOP for 1.75 to 3 s, four times | 1,355-1,360 |
| | With a blocked loop, libfaketime sets the wall clock back or forward by an hour, freezes it, or lets it jump every 100 ms; or `Date.now` is replaced | 212-265 |
| | The client runs in a worker thread that is blocked or terminated, or whose main thread exits | 40-1,464 |
| | A second thread, a `child_process.fork` or four `cluster` workers join with the same instance id | 20-226 |
| | The `cluster` primary is killed | 17-22 |
| Python, asyncio | The loop is blocked while it or another thread checks; blocks around the deadline; SIGSTOP | 215-5,829 |
| | The child of a fork goes on running the event loop | 1,509-1,515 |
| Python, blocking | A C call keeps the interpreter lock for 4 s; SIGSTOP | 1,452-1,508 |
| Python, both | `os.fork`, then the parent stops or exits; a double fork; `multiprocessing`; a fork in `on_acquired`; libc's `fork`, which runs no hooks | 1,448-1,546 |

A gap near 200 ms is the drift margin, and one of tens of milliseconds follows a release or the agent's report. No forked child had a positive check. While such a child lives it keeps the agent's socket open, so the TTL applies.

## What the harness got wrong

- The first control passed: an earlier check in the same round read the clock, and so fired the `abort` event.
- In the first run, about half of the shards moved before the fault. Balancing spans a session's sets and is free to move a single shard; 10 of 20 moved in a separate test. A weight of 100 kept them.
- In the first run, the successor of the terminated thread recorded nothing within 9 s. Four workers with 65,536 shards each were loading the same cluster, which logged an unavailable namespace around then. Two later runs passed.

## Not tried

The suspension of a host or VM, a child that has its parent's pid in another pid namespace, and other systems than Linux.
