# A Go worker could start OnAcquired after its leave had returned

**Found by** reading the Go client for ways to get two owners, a write applied twice or a lost watch event.

**Trigger.** A shard is granted while its `OnPrepare` still runs, and the worker then leaves with a leave timeout. The leave ends the preparation, so `OnDiscard` starts.

**Cause.** The holder checked its grant, and then waited for `OnDiscard` without a limit and without a second check. With a slow `OnDiscard`, `Leave` took the whole release timeout and resigned the shard.
`OnAcquired` ran afterwards. Its context was done and `IsOwner` was false, so only a program that checks neither did any work.

**Fix.** That wait ends at the loss of the grant, and the holder checks the grant again. `TestGrantThatEndsDuringOnDiscardIsNotAcquired` failed in 3 of 3 runs against a cluster before, and passed 10 of 10 afterwards.

The same reading showed that the client never set `failed` in a leave, which the protocol requires. It now has `LeaveAfterFailure`.

## What the search did not find

After the fix, a run of 90 s had three node processes, and nine Go processes under the race detector: five workers, two writers and two watchers. Two blocking Python workers shared the set of 16 shards with one standby each.
The workers had a TTL of 1 s and callbacks that stalled for up to 2 s. They joined, resigned, left and closed concurrently, with contexts that ended after a few milliseconds.
The 40 faults were kills, stops and pauses of one node, pauses of all nodes, and pauses of clients.

| Check | Volume | Violations |
|---|---|---|
| No two grants of a shard or election were seen valid at one time | 1,798 shard grants and 220 leaderships | 0 |
| Each shard's callbacks are in order and never overlap | 2,940 preparations | 0 |
| Fenced writes in `OnReleased` succeed only in the order of their tokens | 1,275 | 0 |
| Each put took effect at most once, in order, and as its result says | 16,591 successes, 2,992 not applied, 7,617 unknown | 0 |
| A prompt and a stalling watcher got each event once and in order | 20,732 each | 0 |

Not tried: cut-off links, client eviction, a replaced namespace and TLS. The conformance suite has cases for those.
