# What the Java client adds to an overload or an outage

**Problem.** After a pause of 3 s, 3,000 clients made 3.3 attempts per call for as long as the run lasted. The full `fleet` had 7,900 new connections a second without a fault. Pings followed a tenth of its calls,
and after a power loss its nodes refused 540,000 requests a second. Temporary counters by kind of attempt, and by the caller of each dial, found the sources.

## Changes, each by itself

The figures are those of `AmplificationTest` on scripted nodes, where each case exercises one rule, with the former and the new client.

| Source | Rule | Before | After |
|---|---|---|---|
| Each result reset the backoff | Eight results halve it (`OverloadBackoff`) | 2,386 refusals in 10 s | At most 60 |
| A refusal wastes the writes in flight, and the window doubled again within a round trip | It grows by 1/16 per result for 2 s | 12,575 attempts for 5,000 writes | Below 6,000 |
| A late ping moved the whole pipeline | One trial call goes first | 100 duplicates | 1 |
| The peak of 2 s covers only two samples of a quiet connection | A second peak decays per sample, and ignores samples above 150 ms | 80 pings for 500 calls | 20 |
| Each member had its own retry delay of at most 500 ms | One delay for all, a fifth of the outage | 239 attempts in 30 s | 15 to 30 |
| A queue began to shed only when its first calls expired | It sheds once its measured rate cannot serve a new call (`BacklogMeter`) | 7,200 calls wait after 8 s | 200 to 400 |
| A pause of all nodes reopened every stream | Streams stay while all connected members are silent | Reopened | Kept |

Look-ups during an outage went to random endpoints, each with a handshake. They now use a connected node, except every fourth. A simulated restart of nine nodes cost 100 clients 201 to 215 handshakes instead of 258; two each is the least.
A connection whose ping the host has acknowledged is kept for 12 s instead of 3. Its gain was not measured by itself.

## Together

Simulated nodes that are 30 times slower than real ones, and 300 clients with a TTL of 2 s. The nodes were the same in both columns.

| Load | Former client | New client |
|---|---|---|
| 50 writes in flight per client | 1.50 attempts per call, 1,118 handshakes, 299 lost grants | 0.96 attempts per call over 16 s, no handshake and no lost grant. Without the trial call: 1.31 and 1.55, and 0 and 230 lost grants. |
| 35,000 calls/s with a timeout of 1 s | 2,638 results/s, 203 handshakes | 3,089 and 3,147, with 67 and 81 handshakes. The highest rate without a failure is about 3,000. |

On real processes, a pause of 3 s and the 3 s after it had 1.23 attempts per call, and the worst second 1.47; then it was 1.00. Before, it was 2.1 to 7.3 for the 30 s of the run. That includes the nodes' changes, and is one run each.
The paused clients still opened 2,600 connections, as a renewal dials a third member when two are silent.

## Fairness under shedding

At ten times the capacity, a client that had been refused stayed poor: after its pause it sent its oldest calls, which the node refuses soonest. Results of the least-served client, against a mean of 280:

| Variant | Results |
|---|---|
| A full backlog rejects the new call | 1 |
| The new call replaces one that has waited for half of its timeout | 3 |
| And shedding starts when a pause outlasts the first call | 7 |
| **And a quarter of the timeout, two calls for one** | 74 |

Replacing one for one also kept the first seconds' backlog, and latency was still 6 s five seconds after the load. Dropping every stale call was rejected, because a single burst would lose calls that can still succeed.

## Goodput

With the nodes' sliced reads, two and ten times the capacity gave 2,400 results a second, only 80% of the 3,000 without an overload. Reads and writes are shed separately, so writes rose from a fifth to half of the results.
With that mix the capacity is 2,600, and the goodput 92% of it. I had expected larger batches to help: a least window of 4 or 8 after a refusal, instead of 1, lowered the goodput at ten times the capacity to 2,150 and 1,900.

## Spreading pays

`fleet-small` at a fifth of its size on eight shared cores, one run each, with a temporary switch:

| | Server cores | Read p50; p99 (ms) | Router p99 (ms) | p99 after a kill (ms) |
|---|---|---|---|---|
| Spread | 3.3 | 2.4; 22 | 40 | 278 |
| Always the primary | 3.2 | 3.2; 26 | 69 | 407 |

The runs killed different nodes. Spreading stays.

## Not changed

- `HandshakeBackoff`, `SlowMemberTimer`, `StandbyConnection` and the connection's `SendScheduler` each answer a measured failure, and no simpler rule covered it.
- Each grant stream is reopened after 60 s without a message, and each standby connection is checked every 45 s. In the full `fleet` that is under 1% of the packets.
- **A node that is 100 times slower still collapses under 300 clients.** That equals 30,000 clients per core, whose renewals alone take over 40% of it. A refusal costs as much as a result, and goodput fell to between 0 and 120 of about 600 calls a second.
  Grants were lost in those runs, which preceded the trial call and the nodes' sliced reads. With both, two seeds answered about 430 of 500 calls a second, 215 of 1,200 and 180 of 7,200,
  and the last load cost 6 and 9 of 300 grants. `ClientAmplificationTest` has that load as an expected failure.
