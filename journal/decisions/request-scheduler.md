# The request scheduler

**Problem.** A renewal passes four to seven iterations of event loops, and nothing bounded an iteration: 300 to 1,400 ms were measured. [Four mechanisms](overload.md) each bounded a part of it, and each had a floor that
thousands of shallow clients passed: an iteration budget of 40 ms with one call per read socket, a quantum per queue with four free calls per caller, a limit of open requests that followed the tick's delay, and a limit of writes in flight.
A renewal could also be refused as late.

## Design

| Part | Rule |
|---|---|
| `ReadQueue` | An iteration reads the peers' sockets, and then the clients' for 10 ms, oldest first. A renewal waits for one pass over the readable sockets of its own node, and for no other. |
| `RequestScheduler` | One budget per period: the weight that recently took 10 ms of the loop's CPU time, at least 128. A period lasts 5 ms, one flush, and until the sockets that were readable at its start are read. |
| `RequestQueue` | Each request waits once, on the loop that executes it. That covers gets, requests from other loops and forwarded writes. Queues take turns of 64, and their clients turns of 16. Renewals pass no queue. |
| Refusal | After a wait of a third of the timeout, on arrival if that is expected, and while the loop reads over 100 ms late. The delay is random, below a bound that grows while more than an eighth of the capacity is refused. |
| `RefusedClients` | A refused client goes first four times. If its call is late even then, the delay is 20 ms. |

`RequestLimit` remains as a fixed bound on memory, and `InFlightLimit` as a bound on the links and disks, which the loop's CPU time does not show. The budget follows CPU time because a pause, a pacing sleep or a wait for a core would otherwise shrink it.

**Rejected by reasoning.** A time slice around the dispatch alone: most of a request's cost follows later. A window of unanswered requests: with batches in lockstep, the primary idles while its backups work. A limit on epoll's events: peers would
wait in the same list as thousands of clients.

## Each step in the simulator

Ninety clients use nine namespaces on three nodes at 100 times the CPU costs, with a timeout of 1 s and a TTL of 2 s. The load starts at once. The nodes serve about 3,000 calls a second, and at ten times that, reading the frames alone exceeds their CPU time.
Each row adds to the previous one, and has two seeds unless it says otherwise. The client changed too between the rows, as noted.

| Step | Offered | Goodput | Lost grants of 90 |
|---|---|---|---|
| The earlier mechanisms, from their entry | 10,800 | 1,887; 1,910 | 0 |
| One budget with a floor of 64; refusal after half of the timeout | 10,800 | 2,331; 2,132 | 0 |
| The same | 37,800 | 8; 17 | 90; 90 |
| Refusal on arrival; each delay longer than the previous one. One seed. | 21,600 | 2,273 | 90 |
| A random delay; refusals after 50 ms of saturation | 24,000 | 2,443; 2,125 | 90; 85 |
| A flush every 10 ms within a long pass over the sockets | 24,000 | 2,552; 2,531 | 2; 5 |
| A floor of 128; refusal after a third | 24,000 | 3,070; 3,123 | 4; 18 |
| The same, with the client's new windows and renewals | 27,000 | 3,239; 3,275 | 38; 29 |
| **`ReadQueue`** in place of that flush | 27,000 | 3,583; 3,471 | 0; 0 |
| The rules for fairness below. Twelve seeds. | 32,400 | 2,909-3,398 | 1 to 7 in four seeds |
| Refusals while the loop reads late; a delay of at least a third of its bound. Twelve seeds. | 32,400 | 2,943-3,419 | 2 in one seed |
| The same already in the first period, and a client that sends less to a silent group | 81,000 | 2,973; 2,852 | 0; 0 |
| The same | 162,000 | 2,933; 2,847 | 3; 1 |

With a growing delay, the first second drove it to 2 s for every client, and the nodes then idled. Hence the random part.

**Fairness** took three attempts. A client with a backlog sends calls that have two round trips left, so a third of their timeout was always too short, and it was paused again and again.

| Rule | Slowest client, calls a second | Goodput |
|---|---|---|
| Twelve deep pipelines: a third of the timeout | 12; 8 | 7,213; 7,864 |
| At least 200 ms, or two thirds of a shorter timeout | 292; 256 | 5,561; 5,553, of a peak of 6,522 |
| Ninety clients at 32,400, three seeds: with that rule | 2; 3; 3 | 3,114-3,269 |
| A refused client goes first once | 3; 2; 4 | 3,151-3,504 |
| Four times | 3; 2; 5 | 3,109-3,577 |
| **And its late call has a delay of 20 ms** | 7; 10; 5 | 3,068-3,205 |

The mean is 35, so the shares remain unequal. Waits of 333 or 450 ms and turns of 4 or 64 did not help. Adding the time in the socket to the expected wait cost a third of the goodput, and refusing deep backlogs earlier up to half.

## Real processes

Three nodes share one core and run only the first compiler. Each client has a session with a TTL of 2 s and one shard, and calls with a timeout of 1 s, of which 30% are puts. The rate rises in steps, falls, and jumps to the last figure for 17 s.
These are single runs on a machine with a load average of 50 to 120, and they differ widely. The later builds also have the new client and links.

| Clients; value | Build | Best goodput of the steps | Offered | Goodput | Lost grants, in all steps | Longest time without a client's success |
|---|---|---|---|---|---|---|
| 30; 24 KB | Before | 6,900 | 89,000 | 7,600 | 8 | 1.9 s |
| | With `ReadQueue` and the rules for fairness | 7,700 | 90,000 | 14,700 | 0 | 0.8 s |
| 2,100; 1 KB | Before | 3,500 | 120,000 | 2,500 | 12,600 | 15 s |
| | Without `ReadQueue` | 6,600 | 50,000 | 4,500 | 4,800 | 15 s |
| | With `ReadQueue` and the new client | 9,100 | 60,000 | 16,800 | 0 | 8.3 s |
| | With the rules for fairness | 11,300 | 121,000 | 7,600 | 12 | 6.5 s |
| | With refusals while the loop reads late | 14,600 | 119,000 | 0 | 2,100 | 23 s |
| | **Also in the first period**, and the client's last change | 14,400; 12,500 | 120,000 | 26,100; 13,600 | 0; 0 | 3.0; 6.4 s |
| 2,100; 6 KB | With the rules for fairness | 6,200 | 72,000 | 3,800 | 2,100 | 17 s |
| | **The last build** | 5,100 | 71,000 | 8,700 | 178 | 9.6 s |

In the last build, latency was normal 5 s after the load. Its goodput is uneven at moderate overloads: 1,800 of 7,400 in one step, and 2,200 of 11,400 with 169 of the lost grants in another. Such dips coincide with passes over the sockets of
half a second, each of which dispatches only 128 requests; what starts them is not known. In the run without any goodput, the first period presumably lasted for seconds, and only its end counted as saturation.
An early run with TLS and 6 KB lost every grant and had not recovered 8 s after the load, with 200 new connections a second. It was not repeated. At 170,000 offered, the generators saturated and lost grants themselves.

**What stands in the way.** A refusal costs about half as much as an answer, and in the runs that collapsed, a client without any response still sent about 30 calls a second. With thousands of clients that can exceed what a node can read. Its sockets then back up for seconds,
and the renewals in them too. A node cannot reorder one socket; the client would have to shrink its window when calls time out, or renew on another connection.

**Costs.** A loop reads its CPU clock once per period, which was 1.2% of a lightly loaded node's CPU time. A burst on an idle loop starts with 128 requests per 5 ms. With NIO, as on macOS, reading is not sliced.
