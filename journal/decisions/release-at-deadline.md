# Releases at the deadline, in the Java client

## Problem

At its deadline or its session's end, the release of every held grant must start. Independent testers broke that in two ways, and predicted a third by reading:

| Path from the deadline to `onReleased` | What broke it | Two owners for |
|---|---|---|
| Session, map of memberships, holders | A second join replaced the leaving membership in the map. | 10 to 17 s |
| The shard's queue | The next session's `onPrepare` was in the queue first. | 15 s |
| The executor | Preparations held all its threads, or it could not start one. | As long as that lasted |

Each step also served another purpose: routing, the order of callbacks, or the application's choice of threads.

## Design

1. **A session holds its grants directly.** `DefaultLeadership` adds itself in its constructor, for elections and shards alike. The deadline and the session's end iterate over that set.
   A grant stays in it while its handoff is queued, because that handoff can become a loss.
2. **A worker's grants and preparations of one shard form one sequence**, across listeners and sessions. Each starts after all earlier ones have finished, except that a grant takes over its own membership's preparation.
   So nothing but the grant's own `onAcquired` is ever in front of its release.
3. **`LossExecutor` gives an expired grant's queue a thread** if its executor has not within 20 ms. One of its threads is started with the first session, so it works at the process's thread limit.

## Options that were rejected

| Option | Why not |
|---|---|
| Key the queues by worker name | It orders the discard, but puts the next session's `onPrepare` in front of the release for every listener. |
| Let the preparation wait for the grant, and nothing else | The closing session waits for that preparation, so each such close lasts the whole leave timeout. The preparation is therefore reported at once while the worker's own grant is valid, and `onPrepare` runs after the release. Behind a lost grant it is not, because that would take the shard from a healthy owner. |
| Run every loss on the client's threads | An application with an idle executor would lose its thread locals and its confinement for no gain. |
| Interrupt a running serial `onPrepare` | An interrupt closes the NIO channels that the listener shares between shards, and does not stop a computation. |

## What cannot hold

The calls of one shard never overlap, so a release waits for its own `onAcquired`. `isOwner`, and `waitUntilLost` under `runWorker`, do not wait at all.

At first it also waited for a running serial callback of another shard. That wait is [now limited](../bugs/serial-loss-waits-for-callback.md), and the shards behind a hung one [stay served](../bugs/hung-serial-callback-unserves-shards.md).

## Cost

- A listener with parallel callbacks that relied on a single-threaded `callbackExecutor` for mutual exclusion can now see a loss on a second thread.
- One idle thread per process that has opened a session, and one set entry per grant.
- A grant waits for the `onPrepare` and `onDiscard` of the worker's earlier session, for at most the rest of that preparation's timeout.

## The check for all clients

The conformance case `shard-lifecycle` runs 12 seeded sequences. No callback sleeps and no timeout of the client is short, so a release that waits for anything waits until the successor has acquired the shard.
That acquisition normally follows the deadline by a tenth of the TTL, which a loaded machine can exceed. The proxy therefore gives each session 6 s more than its client knows.

Release 0.4.0's Java client fails 6 of the sequences. Its Python client fails the 2 that end with the cancellation of all tasks, as at the exit of `asyncio.run`.
