# Gets of many groups in one batch and one round

**Problem.** In `capacity`, an event loop receives one or two gets per group and iteration. Each such batch paid for an open request, a turn in the group's queue, two waiters, a
`ConfirmView` and its answer. All of that visits objects of one group, on two nodes, which are rarely in the cache. A [read lease](read-leases.md) removes the messages, but not by default.

An [earlier attempt](read-rounds.md#one-round-per-peer) shared only the message, and gained nothing, because each group still processed its own confirmation.

**Decision.** A get skips the group's request path altogether, when it can.

1. A backup states once: "I am normal in this epoch, view and incarnation for as long as my node has version V." The node increments its one `BackupVersion` before any replica that has said so changes.
2. The connection's loop fills one batch for all groups of a loop that rely on the same backup.
3. The groups' loop asks that node for its version, once per iteration. If the answer is V, it is equivalent to a `ConfirmViewOk` for each of those groups, and the loop copies their records.
4. Any get for which a condition fails returns unanswered, and takes the group's own path. That path alone queues, limits, redirects and fails requests.

| Takes the group's own path | Why |
|---|---|
| A get on a backup, or in a group of one or five | It needs the commit number, no round, or two backups |
| A group's gets beyond 32 per loop and iteration, or while it has queued reads or a rate limit | They fill batches anyway, and must take turns with other groups |
| A state that lags its commit number, or is not active; a suspended group | The get must wait or fail |
| One batch per second and loop | It renews the offer, and keeps a backup awake for a failover |

## Why it is safe

The statement has no time limit and needs no order of messages. The earlier attempt instead inferred it from an ordinary confirmation between two equal versions on one connection, which needed a rule for each
reconnect. The primary drops the statement when it stops serving or learns of a later incarnation, as it would then reject that backup's `ConfirmViewOk`. Versions and round numbers start at random, so a restart repeats neither.

A backup's later view has no effect on others before it is durable, and the version changes in the step that promises it. `SharedReadTest.deposedPrimaryAnswersNoGet` hides the view change from the primary, but detects a missing increment only if the link round is not late. That held in 4 of 8 seeds at first, and after other changes in 1 of 6, which was neither of the two that the build runs.
`viewChangeOnTheBackupsEndsTheConfirmationByLinkRounds` changes the view of another group instead, and fails without the increment in 6 of 6.

## A backup that stops answering

A link round is never repeated. After 10 ms without any answer, or three round trips on a slow link, its gets take their groups' own paths. For the next 500 ms, or until it answers, a group's round asks the
next backup at once instead of after two ticks. The groups then rely on that backup. A group's own round also gives up on a backup after 10 ms of silence, if another read follows. In the simulator, a pause of either backup costs a get less than 20 ms and one more attempt.

**A mistake:** at first a group always returned to the backup with the lower rank. With 100 ms of delay on that link, the timeout adapted, and the gets then took 100 ms although the other backup was fast. `SickNodeTest` caught it.
A group now relies on the backup that states its view first. The rank only decides between two that respond within 3 ms, and a group on a slow link asks both again each second.

## Cost

- Two paths for gets remain. The shared one decides nothing but "answer now" or "use the other".
- Any view change on a node invalidates all its statements. Each group that is being read then takes its own path for two round trips.
- A get that returns unanswered has waited for one round in vain.

[read-path.md](../experiments/read-path.md) has the gains.
