# Renewals of the Java client: a fixed rate and one hedge

**Problem.** With a TTL of 2 s, a renewal has 1,133 ms. The client kept one renewal outstanding and replaced it after 1 s, so round trips above 0.9 s lost every grant. A renewal was an ordinary call: a refusal paused it,
its lateness moved all calls of its namespace, and three separate rules repeated it (a late member, a duplicate, and a connection of its own). After a pause of 3 s, the nodes received 1.9 million renewals where 0.85 million were due.

**Decision.** `RenewalSender` sends renewals outside the queues. It has one rule: a renewal is sent whenever it has no open attempt, or only a late one. `RenewalGrid` gives each client fixed due times.

| Question | Chosen | Rejected |
|---|---|---|
| When is an attempt late? | After an eighth of the TTL, or twice the recent round trip | A fixed 250 ms doubles the renewals of a slow group. A budget of hedges runs out under packet loss, when they matter. |
| Which round trip? | The shorter of the last two | The last alone. One retransmission then postponed the next hedge, and a simulated run with 10% loss lost 1 grant of 200. That cause is inferred; the run was not traced. |
| Where does the next renewal go? | To a connection without a late renewal | Always to the preferred member. It would queue behind the lost packet, and need its own hedge. |
| The phase | Random per client, and never moved | Counted from the last acknowledgement, which synchronizes all clients after an outage |
| The deadline | From the renewal's first send | From each attempt's send. That is safe too, but gains at most 250 ms and changes a documented formula. |
| The client's own bulk transfer | The hedge may use a second connection to the same node | Only another member's connection. A cluster of one node has none. |

## Measurements

Scripted nodes, a TTL of 2.4 s, and 50 renewals (`RenewalTest`):

| Round trip of all members | Attempts before | After |
|---|---|---|
| 400 ms; 700 ms | 100 | 50 |
| 1,000 ms | 80 | 50 |
| 1,300 ms | The deadline passed | 50 |
| Every attempt is refused (20 renewals) | 126 | 20 |

With 10% loss in both directions of all client links, 200 simulated clients made 1.03 attempts per renewal instead of 1.10 (`ClientAmplificationTest`). The former client lost no grant there either, in two runs.

On real processes, 3,000 clients with three sessions each sent their 13,500 renewals a second in about 4,500 writes. In `fleet-small` at a fifth of its size, where few groups spread their clients,
15,800 requests a second took 14,700 writes.

## Wrong guesses

- **I first let a late renewal connect to a further member at once,** as the former client did. When the primary of a group with 5,000 spread clients is killed, two thirds of them have one connection left, and a view change outlasts 250 ms.
  They would all start a handshake with the survivors during the view change. The third member cannot serve sooner than the second, so that connection now waits for 1 to 10 s while the second answers pings.
- **I then allowed no third connection while a member was merely silent.** `LinkFaultTest` lost grants where the client could not reach the primary, and its standby could not either. A member that refuses twice now justifies it.
- **`StarvedNodeTest` failed with the new client, and I suspected the hedge.** It failed in 6 of 48 seeds with the former client and in 7 with the new. The view changed 0.7 to 1.1 s after the starvation began, and the new primary then needed 250 to 410 ms per renewal.
