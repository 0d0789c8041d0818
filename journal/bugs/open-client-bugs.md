# Open bugs of the clients that were analysed and not fixed

Nothing here was built or measured. Each has an expected failure.

## A resignation waits behind its client's delayed writes

The writes precede the resignation in call order, and cannot be applied yet. A prompt resignation leaves three outcomes for them:

| The writes are applied | Consequence |
|---|---|
| Before it | They exceed the rate. [A reserve](new-clients-exceed-write-rate.md) allows that for 32. A full node cannot. |
| After it, through a second pipeline | `client-order` breaks. A holder's last fenced write fails, and an unfenced one can overwrite its successor's. |
| Never: the client fails them | Safe. But each handoff would fail the writes of all other shards, whose workers may then give those up too. |

Waiting costs at most the timeout of those writes, and no wrong result. A deletion must follow the put of its key in any design.
Only writes that another grant fences could be overtaken without harm. That needs a second client id in four clients, and leaves the usual trigger, unfenced bulk writes.

Test: `NamespaceLimitsTest.resignationPassesTheUnsentWritesOfItsClient`.

## A grant waits for a hung preparation

Before the preparation timeout, neither the set nor the client can tell a hung preparation from a slow one.

| Option | Consequence |
|---|---|
| The set never grants a shard to a worker that still prepares it | At each leave timeout, nearly prepared shards would start cold elsewhere, and then move again. |
| It avoids a worker without progress for a part of the timeout | A hang that began just before the grant waits as long as today. |
| The client declines after twice its slowest completed preparation | One large shard would make a healthy worker back off and discard everything. If all hang, there is no measure. |
| A second worker prepares too, and the first to finish serves | Never worse, but the set would have to learn that an owner has not started, which no request reports. |

A grant no longer waits for [a preparation that has not started](grant-waits-for-unstarted-preparation.md).

Test: `WarmHandoffTest.shardOfAFailedOwnerAvoidsAWorkerWhosePreparationOfItHangs`.

## A command of `shards join` that reads ahead is killed

`acquired` has no answer, and the pipe is empty. So without heartbeats, a command that works through its own queue shows the supervisor exactly what a hung one does.
An allowance per unanswered event, of a sixteenth of the timeout as with heartbeats, would keep a hung command with 2,000 shards alive for an hour.

Test: `ShardsTest.commandThatReadsAheadGetsAWholeReleaseTimeout`.

## Daemons

For [a daemon that precedes a registration](subprocess-outlives-proof-of-exit.md) and [one that outlives its watchdog](command-outlives-killed-watchdog.md), no option was found beyond those of [the decision](../decisions/proof-of-exit.md).
