# Shard callbacks: one queue and one deadline

## Problem

Release 0.3.0 promised two things about a serial callback that hangs: callbacks never overlap, and the shards behind it still move, after their own `onReleased`.
Both cannot hold. It compromised with a bypass after two release timeouts, at least 15 s more, not counting pauses, for at most two tasks, on a fallback executor.
It also searched stack traces for `Runtime.exit`, and let `resign()` return early only in those callbacks that it knew to block the release. Each rule had been added for one bug.

## Options

| For the shards behind a hung callback | Result |
|---|---|
| Release them on another thread | Application code that relies on serial callbacks runs concurrently, without locks. |
| Move them without a callback | The work was never told to stop, and runs beside its successor. |
| **Keep them, and report them as `stuck`** | Chosen. It costs availability, and the operator can evict the worker. |

## Design

`ShardCallbackQueue` runs callbacks in order. There is one per shard, or one per listener and set if callbacks are serial. It knows when its running callback started,
or, while it waits for a thread, when any callback of the client last returned. Each grant has one timer, which compares that time with a timeout:

| The grant | After | Effect |
|---|---|---|
| Runs its own callback, and must be released | The release timeout | It moves, with forced release. |
| Waits for `onAcquired` | The release timeout, at least 30 s | It is declined. |
| Waits for, or may not be taken from, `onReleased` | The same | It stays. A close or leave stops waiting. |

The last row replaces the search for `Runtime.exit`: a callback that waits for a shutdown hook is one more hung callback. Asking the JVM whether it is shutting down was rejected,
because that is also true in the hook of an ordinary SIGTERM. The queue asks its executor for a thread again at each hang, which covers an executor that discards tasks.

`resign()` of a shard returns at once in any shard callback. The client cannot know which locks or threads a release needs.

A further kind of callback implements `ShardCallbackQueue.Owner`, and takes the shard's queue from `ShardRegistry.retainQueue`.

[Releases at the deadline](release-at-deadline.md) adds the order across sessions, and a thread for losses.

## Bulk releases

`shards join` writes all release events at once, and started all their timeouts then. A command that needs 20 ms for each was killed after about 1,450 of 2,000. Now only the oldest unanswered
release has a deadline, which starts when it becomes the oldest. Restarting it at any answer was rejected: other shards' answers would hide one that hangs. The Java client counts from the start of each callback.

## Cost

- The shards behind a hung callback stay until it returns or the worker is evicted. Before, they moved after about a minute. They were unserved meanwhile, until [a later fix](../bugs/hung-serial-callback-unserves-shards.md).
- A serial `onAcquired` that takes over 30 s, and over the release timeout, makes the client decline the grants behind it. Before, they stayed unserved without any sign for as long as it ran.
- A close can return while a callback of more than 30 s still runs. If the process then exits, its remaining shards move after the TTL.
- Each grant has a timer for its first 30 s. Before, only grants of a `callbackExecutor` had.
- Under `shards join`, a release that hangs behind slow ones is noticed later by the time that those take.
- The set still counts its own timeout from the request. A long series of releases shows as `stuck` near its end, although it makes progress.

## The start script and SIGCONT

The JVM now repeats SIGCONT every millisecond until the script's process name is gone, which closes [the remaining race](../bugs/sigcont-starts-unguarded-command.md).
That name contains a slash, so no command can have it. The cost is a millisecond or two per start.
