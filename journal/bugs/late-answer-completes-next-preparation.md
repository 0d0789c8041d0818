# `shards join` took a late `prepared` as the answer to the next preparation

**Found by** an independent tester, with a command whose preparations take 7 s under `--prepare-timeout 4s`.

**Symptom.** The shard left its owner 3 s into a preparation of 7 s.

**Cause.** Answers were matched by shard, and the events had no id.

**Fix.** Each `prepare` has a number, which the answer repeats. A command that repeats none gets one unanswered `prepare` per shard at a time.

Such a command may also omit the answer to a discarded preparation, and an omitted answer cannot be told from a very late one. Counting the answers would therefore keep it from ever preparing that shard again, so the wait has a limit.
One preparation timeout was tried first, and the tester's script failed again: the answer came 5 s after its discard. The limit is now at least 60 s.

**Remains.** Without the number, an answer that is later than that limit still completes the next preparation.

**Cost.** A command that repeats no number and omits an answer waits for that limit before it prepares the same shard again.

**Tests.** `PreparationEventsTest`, `ShardsTest.lateAnswerDoesNotCompleteTheNextPreparation`.
