# Serial callbacks overlapped although none hung

**Found by.** A checked load of an independent tester (a model): one overlap in 27,020 grants. The
[bypass of hung callbacks](queued-shards-move-unannounced.md) introduced it, so no release has it.

**Cause.** Two delays counted as a hang. With a release timeout of 4 s, the bypass came after 9 s, and each of these gave three overlaps on real processes:
a pause of the worker inside a callback, and a checkpoint write that blocked for its timeout of 10 s in a partition. The load injects both; which one it hit is unknown.

**Fix.** A queued release checks once a second, and counts at most one second per check, so a pause adds no more than that. Restarting the timeout after a late alarm was
rejected: it misses a pause between two alarms, and repeated pauses would hide a real hang for ever. The least margin beyond the release timeout rose from 5 to 15 s, above
the default timeout of a call. `withForcedRelease(false)` now turns the bypass off.

## Why a callback that really hangs still breaks one property

Take a serial listener with the shards 0 and 1, both asked to move, whose `onReleased(0)` never returns. The listener stops work on shard 1 only in `onReleased(1)`.

| The client | Consequence |
|---|---|
| Calls `onReleased(1)` | Two callbacks run at once. This is the default. |
| Moves shard 1 without that call | Two workers run shard 1. 0.2.0 did this. |
| Does neither | Shard 1 never moves. This is `withForcedRelease(false)`. |

The cases are exhaustive unless the callback is ended from outside, and Java can only interrupt it. That does not end a deadlock or a socket read. Where it works, it can
abort `onReleased(0)` before the work on shard 0 has stopped, which leaves two active owners for good.

Nor can the client tell a hung callback from one that returns a second later. Moving the queued shards at one release timeout, as 0.2.0 promised, would make every
slightly late callback overlap the next. An overlap can corrupt the application's state, and a later handoff only costs time, so the margin stays.

## Against the promises of 0.2.0

| Promise | Today |
|---|---|
| The callbacks of one shard alternate and never overlap | Holds: a bypass starts only the callbacks of other shards. |
| After a failed `onAcquired`, `onReleased` follows and the shard moves | Holds. |
| A shard has one active owner | Holds for the queued shards, which 0.2.0 broke. |
| Without options, callbacks run one at a time | **Broken** by a hung callback: `serialCallbacksDoNotOverlapWhenOneHangs` is expected to fail. |
| The queued releases move once a callback has hung for the release timeout | **Broken**, they move later: `shardBehindAHungCallbackMovesAfterOneReleaseTimeout` is expected to fail. |

The manual describes the exception, but that is no fix, so both remain known issues.

**Test.** `BlockingCallbackTest`: `pauseOfTheProcessDoesNotCountAsAHungCallback`, `callbackThatWaitsForTheTimeoutOfACallStaysSerial` and `withoutForcedReleaseCallbacksAreAlwaysSerial`.

**Cost.** With a release timeout below 15 s, shards behind a hung callback move up to 10 s later. One timer per second and queued release.
