# `shards join` took a late `prepared` as the answer to the next preparation

**Found by** an independent tester, with a command whose preparations take 7 s under `--prepare-timeout 4s`.

**Symptom.** The shard left its owner 3 s into a preparation of 7 s.

**Cause.** Answers were matched by shard, and the events had no id.

**Fix.** Each `prepare` has a number, which the answer repeats. A command that repeats none gets one unanswered `prepare` per shard at a time.

Such a command may also omit the answer to a discarded preparation, and an omitted answer cannot be told from a very late one. Counting the answers would therefore keep it from ever preparing that shard again, so the wait has a limit.
One preparation timeout was tried first, and the tester's script failed again: the answer came 5 s after its discard. The limit is now at least 60 s.

A command that handles one event at a time could still exceed it without being slow, with 100 preparations of 1 s in its queue. Each answer to an earlier event now restarts the wait.

**Remains.** Without the number, an answer that follows a silence of that length still completes the next preparation, so that handoff is cold. It gives no shard two owners.
Up to that answer, such a command writes the same lines as one that has omitted its first answer, which 0.4.0 permits. These ways to tell them apart were worked out, and not built:

| Option | Why not |
|---|---|
| Wait without a limit | A command that cancels at `discard` could never prepare that shard again. |
| Repeat `prepare` until the answers outnumber the missing ones | Sound, but that command gets two `prepare` in a row, and one more for each answer that it has ever omitted, until they exceed the timeout. |
| Withhold `discard` until the answer | Nothing would cancel a hung preparation, and `acquired` cannot be withheld. |

**Cost.** A command that repeats no number and omits an answer waits for that limit before it prepares the same shard again.

**Tests.** `PreparationEventsTest`, whose expected failure shows the remainder, and `ShardsTest.lateAnswerDoesNotCompleteTheNextPreparation`.
