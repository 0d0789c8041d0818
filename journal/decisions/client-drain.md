# Why a rolling restart cost live workers their shards

**Problem.** In `fleet-small`, with a TTL of 2 s, a rolling restart cost live workers 2,181 grants, although no session expired. Routers learned of
an owner after 5.5 s at the p99. A later run lost 98 grants after one kill.

A grant is lost when the client's deadline passes. A renewal starts after 667 ms and the deadline is at 1,800 ms, so any renewal that takes over 1,133 ms costs
all grants of its session.

## The cause

A throwaway patch made the client log each slow call, with the time of its last attempt, the delay that the node reported and whether it had waited for a
handshake. After a kill on an idle machine with 32 cores:

| Observation | Value |
|---|---|
| Reopened streams in the first 3 s | 8,509; median 1.5 s, p95 6.8 s |
| Those that waited for a handshake | 58%, which is all 5,000 routers |
| Handshakes that began 5 to 8 s after the kill | 918, with a median of 1.8 s |
| The routers' event loops in that time | Ran on 3.2 cores, and waited for 10.5 |

**A client with only streams had no standby connection, and never spread.** Both were driven by the responses to calls, and a router makes none. So all 5,000
routers sat on the primary of their namespace, and all began a TLS handshake with its successor at the same moment. The handshakes took the loops of the node that had
just become the primary of the busiest namespace.

Two more defects made a rolling restart worse than a kill.

- An orderly stop handed over the primaries, and then closed all connections as a kill does.
- A standby connection follows 5 to 20 s after a change, and the next node stopped after 13 to 20 s. A spread client whose preferred member was down even
  took the member in use as its standby.

**The generator was saturated too, but as a consequence.** It shares 11 cores with the routers, and 527 of the 817 ms of the slowest operations were spent in its late
loops. In the steady state it used 6.8 cores. The routers' JVMs also lacked the generator's options against deoptimization, and their compilers took 2.9 cores; they have them now.

## The changes

1. The client's timer maintains the standby connection and the preferred member of a namespace with streams.
2. The standby is the first member other than the one in use. A failed attempt is repeated after 3 s with another member.
3. After the handover of its primaries, a stopping node sends `node_stopping` to its clients, 1,000 a second or all within 6 s. A client keeps using the node until it has a
   connection to another member, moves its streams, and closes the connection. The node stops when all have left, or none has left for 1 s.

| Option | Why not |
|---|---|
| Open standby connections at once | Every failover would be followed by the storm that they are meant to avoid. |
| Close the clients' connections gradually, without a notice | Works for every client, but a renewal then waits for a handshake. |
| A flag in the handshake for clients that obey the notice | The idle timeout is needed anyway, for a client that reaches no other member. |
| Cheaper handshakes, by session resumption | Saves at most half. |

**Cost.** With 8,300 clients and twice the present rate of notices, a stop took 2 to 5.4 s. It takes 1 s longer with a client that ignores the notice, as the Python and Go clients do. A router has two connections.

## Result

One run of each, on different machines of one type, with all three changes together.

| `fleet-small` | Before | After |
|---|---|---|
| Steady router delay, median and p99 (ms) | 51, 147 | 18, 59 |
| Rolling restart: lost grants | 2,181 | 0 |
| Router delay p99 (ms) | 5,476 | 208 |
| The worst p99 of 5 s (ms) | 1,099 | 519 |

Only the first change and the routers' JVM options act in the steady state, where the fan-out now runs on all members.
`RollingRestartTest` shows the third by itself. Its workers have a round trip of 550 ms, and lose their grants without the notice.

## What remains

**The margin is thin, because restarted nodes are cold.** In the last of the five stops, the other four nodes had all restarted within 70 s. Their compilers used 4.8 cores, they received
4,026 handshakes in 3 s, and 8,494 renewals took over 300 ms, with a p95 of 714 ms. The notices have since been slowed to half their rate, and the primaries are
[transferred in batches](../experiments/failover-stages.md#changes). **`fleet-small` has not run with those changes, and its kill and pause have not run since the first ones.**
Its steady p99 was 42 ms for reads and 51 ms for writes, against a target of 25 ms; late loops were 28 ms of the slowest operations, and the generators 19 ms.
