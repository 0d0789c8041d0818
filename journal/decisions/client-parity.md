# The same worker in four languages

## One function per grant

The example workers had 37 to 63 lines. Each opened a session, polled or waited for its end, built a fenced view per write, and passed the membership to its callbacks through a variable, because they can precede the join's result.
None joined again after an expiry. Every application needs that code, so it is now `runWorker`, and the examples have 25 (Node), 31 (Python), 36 (Java) and 48 lines (Go, with 12 lines of imports).

| Question | Chosen | Rejected |
|---|---|---|
| The function returns before the loss | The acquisition fails, so the set backs off. | Keeping the shard leaves it owned and unserved. A plain resignation has no backoff, so a lone worker would loop. |
| The cluster is unreachable | The first join's error ends the call. Later joins are repeated. | Repeating the first would hide a wrong endpoint. |
| Java's function | A thread per grant | Blocking in `onAcquired` would stall a `callbackExecutor`, and the notice of the loss waits in the same queue. |
| Signals | The application handles them. | A library that installs handlers replaces those of the application. |

## What the other clients took from Java

The last column is the result of the Python client from before these changes.

| Behaviour | Conformance case | Before |
|---|---|---|
| A renewal also goes to a second member after an eighth of the TTL | `late-renewal` | Fails. Beside four other cases on a loaded machine it passed, so a stall can hide this defect. |
| A refusing member gets one call at a time | `refusing-members` | Fails |
| Streams move at a request to spread | `spread-streams` | Fails |
| Connection attempts are spaced while handshakes are slow | `slow-handshakes` | Fails: it contacted all 40 endpoints within 5 s. |
| A member that a notice lists as sick is left | `sick-member` | Not run |
| A stream that a sick member refuses moves | `redirected-streams` | Passes |
| A response is late after 40 ms, not 20 | None | |
| From Go, also for Java: a grant waits only for the rest of the preparation timeout | `shard-hung-preparation` | Fails |

The three clients already opened a standby connection after half a second, which `replaced-primary` needs.

## What only Java does

These were built for thousands of clients. The other clients were not measured with as many. [Their renewals and transfers](native-client-renewals.md) have their own entry.

- It waits 5 to 20 s for the next standby connection after a failover. The others open it after half a second.
- A spread client leaves a member that stays slow without being sick.
- It renews all sessions of a namespace in one request.
- It keeps all attempts of a call open. The others abandon an attempt when they move, and close a connection that goes on transferring it.
