# The catch-up of many paused clients ends a node

**Found by** a developer (a model), while looking for other unbounded responses.

**Symptom.** 1,000 connections each watched 5 MB of history and did not read. A node with a heap of 256 MiB exited with
`OutOfMemoryError`.

**Cause.** Each connection received one catch-up step of up to 4 MiB before its window closed. Events cannot be withdrawn,
so the steps were queued beyond `buffer_bytes`. The first response of a shard set's observer ignored even the window.

**Fix.** Watches and observers of shard sets catch up only while `buffer_bytes` is within its limit, and the periodic pass
over paused streams resumes them. A stream whose first response can be large starts only when its connection is writable.
Grants and leaders never wait for the node's budget.

**Tests.** `BufferShortageTest.streamsOfManyPausedClientsCatchUpWithinTheBudget`.

**Cost.** While paused clients hold the budget, the catch-up of others waits until the node has closed their connections.
