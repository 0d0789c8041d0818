# When the Go, Python and Node clients start a release

## Problem

At a session's deadline or end, the release of each grant must start at once. Testers delayed or skipped it in three ways: a [cancellation of all tasks](../bugs/python-exit-stops-renewals.md),
[queued preparations](../bugs/python-release-waits-behind-preparations.md) and a [failed thread start](../bugs/python-thread-start-skips-release.md). Callbacks must also be throttled, or they [delay the renewals](../bugs/node-callbacks-delay-renewals.md).

## Surviving a cancellation of all tasks

Only the chosen option was built.

| Option | Result |
|---|---|
| Restart the renewals and the deadline timer, or use loop timers | Covers two of about twenty kinds of task. A cancelled release, leave or connection would remain. |
| A task that ignores `cancel` | `asyncio.run` waits for it, so a program that does not close its client would never exit. |
| A cancellation closes the client | The application's own `finally` blocks would race with the close. |
| **Tasks that `all_tasks` does not list** | Chosen. `asyncio._unregister_task` is documented under "Extending". The client then behaves like a transport: it works until its close or the loop's end. |

## Order of callbacks

| Option | Result |
|---|---|
| One preparation at a time, as in Java | Preparations that wait for I/O would no longer overlap, and queued acquisitions would still delay a release. |
| A priority queue in one thread pool | All threads can be busy, and the pool grows slowly exactly then. |
| **A second pool for releases** | Chosen for the blocking client. After a loss [the first pool yields to it](../bugs/python-releases-compete-with-preparations.md). |
| **Releases first** | Chosen on event loops. In asyncio a loss needs about six iterations to reach its callback, so other callbacks pause for twelve after each full slice. Priority alone would put one slow callback into each of the six. That pause [lasts at most as long as the slice](../bugs/asyncio-pauses-delay-acquisitions.md). |

The throttling protects the renewals of a handoff. After a loss there is nothing left to protect, so it is lifted, also for handoffs that still wait.

Go's scheduler has no priorities, so [its preparations start more slowly](../bugs/go-release-waits-behind-preparations.md) while it is late.
