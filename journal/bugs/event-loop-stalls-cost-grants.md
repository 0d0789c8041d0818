# Stalls of an event loop far below half of the TTL cost all grants

**Found by** an independent tester (a model) in 0.4.0. A worker with a TTL of 10 s blocks its event loop, yields once, and repeats that.
asyncio lost its 12 shards with steps of 0.5 s, and Node with 2.5 s.

**Cause.** A Python renewal took four or five iterations of the loop. A ping was timed from its queueing, so healthy members looked silent. In Node, a response was read one step after its request.

**Fix.**

| Change | Effect |
|---|---|
| A timer sends and flushes the renewal itself. A ping is not late while its socket has unread bytes. | asyncio passes with steps of 0.5 and 1 s, and fails with 3 s. |
| asyncio: a thread with its own event loop and connections renews at the start and the end of a stall of a sixth of the TTL. | No loss with steps of 3 s. |
| Node: if another stall would pass the deadline, the client blocks for up to 100 ms after a renewal. The poll phase that follows then reads the response. | Further steps of 3 s cost no grant. For the first, see below. |

**Why asyncio needs a thread.** A timer that is not due at the start of an iteration runs after the next one, so the first stall hides the client for two steps, and a response needs two more.
With a third of the TTL between renewals, no code on the loop survives steps of over 0.28 TTL.

**Rejected.** Renewing only on that thread would let a hung loop keep its shards for ever, and double the connections of every client.

**Cost.** An asyncio client with a session has one more thread, and after a stall two more connections for a minute. The session of a hung loop expires up to a sixth of the TTL later than before.

**Remains in Node.** The limit applies to one iteration of the loop. The tester's job starts in a timer and continues in an immediate, so its first iteration has two steps.
With steps of 3 s that is 6 s, which costs the grants once if the last renewal left about 3 s before it. While the first renewal was due a whole interval after the opening, the tester's script always met that phase.
With the random offset of the due times, about one run in eight does, by calculation. A worker thread as in Python would cover it.
It was not built: each process would pay for a second isolate, bundlers break its file, and the deadline's clock would have to agree across threads.

Two ways without a thread were examined later, by reading. A pending immediate of the client would send the renewal between the two steps, but it follows the poll phase, so the response is read after both.
Accepting that late response is safe only if nothing has seen the deadline pass, and the second step's own `isOwner` does. `grants.test.mjs` has the case as a `todo`.

**Tests.** `test_stalls.py`; "a renewal after a long stall waits for its response before the next stall" in `grants.test.mjs`.
