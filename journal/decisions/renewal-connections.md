# What a renewal waits for between nodes

**Problem.** At a TTL of 2 s a renewal has 1.1 s. A review of 0.4.0 and the testers' overloads showed what it waited for between nodes, and what a late one caused:

| It waited for, or caused | Now |
|---|---|
| Prepares and forwarded writes in the socket buffers of its link, and their retransmissions | After 100 ms (a note) or 200 ms (a forwarded renewal), it is repeated on a connection without other traffic. |
| All earlier note rounds | Each round completes by itself, and goes to every backup. |
| Four hops, if a backup forwarded it | Two, in a group of three |
| A repetition of all open rounds after 60 ms | Only on another connection, or after 500 ms |
| The end of a backup's streams once a read round took 1 s | After 5 s, if the primary has sent anything in the last second |
| Probes beside the notes: 8 messages a second per group | A confirmed note round counts as a probe. |

## Which connection

| Option | Verdict |
|---|---|
| Always a separate connection, flushed every 8 ms | The first plan. A node of `fleet` has 87 links with about 115 renewal messages a second each, so most would be alone in a packet and cause an acknowledgement. On the replication link [they share packets](renewal-batches.md). Computed, not built. |
| One such connection per node, for all its loops | A third of those packets, but two more hand-overs between loops in each hop |
| The separate connection while the sender's queue is not empty | The kernel takes megabytes first. The queue is empty in the case of a path MTU black hole, and while the receiver reads slowly. |
| **The separate connection once a request is overdue** | It costs no packet without a backlog, and covers every buffer in both directions. |
| Change the connection each time that a request is overdue | On a node that is merely slow, it repeats every message, and returns to the backlog half of the time. |

`RenewalDiversion` diverts a peer's requests until none has been overdue for 5 s. A node that receives a diverted request diverts its responses for 1 s. Responses never divert requests, or two nodes would keep each other diverted for ever.
The connection opens with the first renewal, because a handshake is slowest when it is needed. A message is repeated only if it preceded the diversion, so uniform slowness adds one copy of the messages then in flight, and no more.

The limits began at 50 ms. Links that wait for their turn to write have round trips of up to 35 ms in a large cluster, and would have stayed diverted.

**Safety.** The protocol tolerates repeated and reordered messages. A confirmation names exactly one round, and a renewal is answered from the state at that moment, so no argument depended on the order of rounds.

## One round trip for a forwarded renewal

The backup records the renewal, and forwards it with its epoch, view and incarnation. If these are current and the two members are a quorum, the primary records it too, and answers at once. That takes 2 messages instead of 6.

**Safety.** [The claim](renewal-records.md#safety) needs f+1 members that noted the renewal after it was sent, each while it was normal in the view. The backup and the primary are those members; the order in which they note it does not matter.

- Any later view has one of them in its quorum, which promised that view after its note. So the view starts after the renewal was sent, and its summaries have the note or a later restart of the record.
- The forwarded message may be delayed beyond a view change. That equals a delayed response: the client counts from its send time.
- The backup's statement is a field of the message between nodes, not of the request, so no client can make it. Earlier releases ignore it, and run a round.
- The third member has an older time for the session, and the youngest age counts.

A forwarded renewal is no sign of a serving primary, because a backup receives renewals during an outage too. So it advances no record's clock, and replaces no probe.

## Measurement

In the simulator, 30 workers with a TTL of 2 s were spread over three members, and 10% of the packets between nodes were lost for 20 s. Each loss stalled its connection for a retransmission timeout, which is worse than real TCP.
Each row has eight seeds, and the latencies are those of the renewals that came in time.

| Variant | Renewal p50; p90; p99 (ms) | Lost grants, of 240 | The same, if all workers reach only one backup |
|---|---|---|---|
| Neither change | 154; 403; 689 | 24 | 90 |
| Only the diversion | 126; 377; 651 | 3 | 61 |
| Only one round trip | 107; 330; 630 | 7 | 50 |
| Both | 79; 289; 572 | 1 | 53 |

**The diversion is a weak remedy for packet loss.** Once diverted, a message has only the renewal connection, which loses packets too. A note then still has two backups, and a forwarded renewal has its client's
repetition on another member, which the last column lacks. Sending diverted messages on both connections would cover that, but double them on every overloaded node.

On node processes, with the changes to the failure detector and the clients, the tester's script with 10% loss cost none of 9,000 grants in two runs, one of them with losses only between nodes. The separate effects of independent
rounds, fewer repetitions and the longer wait of reads were not measured.

## What stays

**The sync after repeated view changes.** The renewal of a session with an [idle mark](session-expiry.md) still waits for a log entry. That concerns the sessions that miss the first 40% of the shortest TTL in a view, and all
sessions if the previous view was shorter than that. A mark must hold when the members have forgotten their notes, so only a synced entry can clear it. Marks that begin half a TTL later, or that skip sessions with a recent note, would
avoid the wait, but add up to half a TTL to the documented life of a dead session.

**All six mechanisms that adjust expiry.** Each keeps a documented bound, also for the clients of 0.3.0 and 0.4.0, which have one renewal in flight.

| Mechanism | Its bound |
|---|---|
| Serving clock | A pause of the primary adds at most 200 ms to a TTL's count. |
| Outage grace | Clients get the outage's duration again to reconnect. |
| Backlog | No session expires while renewals may be queued. Handshakes and clients' own links still queue them. |
| Postponement timer | That adds at most 60 s. |
| Idle marks | A TTL starts again only once. |
| Renewal records | A view change does not start it again. |

**Notes to both backups.** Asking only f backups, as reads do, would halve the messages of a direct renewal. One retransmission would then delay it, and all renewal logic is only about 4% of a node's CPU time.

## The cost per group

An earlier [experiment](../experiments/request-path-skeleton.md) gave ticks, probes and dispatch half of the time outside I/O. That was `capacity`, with deep pipelines. With many shallow clients they are small:

| Share of a node's samples (%) | `fleet-small` at a fifth, on 5 cores | `fleet` on 30 machines |
|---|---|---|
| Writing to sockets, with TLS | 22.9 | 16.3 |
| Messages from peers, with the execution of entries | 10.0 | 12.0 |
| Of that, recording notes and answering confirmed renewals | 1.4 | 2.9 |
| Ticks of groups | 1.7 | 2.4 |

The first column has a fifth of its samples in the compiler. A later profile of that workload, warm and with all changes to the nodes, gave 3.5% to all renewal logic and 1.9% to ticks, against 22% for `send` and 11% for the WAL's thread.
So halving the CPU time has to come from packets. Only the cheap cuts were made here, and their effect is below the noise of a benchmark:

| Cut | Before | After |
|---|---|---|
| Messages between nodes for a forwarded renewal | 6 | 2 |
| Note rounds for 20 renewals, five per TTL | 20, and a probe for each quarter of the TTL | 20 |
| Ticks of a backup per minute, with one session of a TTL of 4 s | 90 | Under 10 |
