# One connection for both directions

## Problem

A loop had one connection to each peer, and the peer another one back. A response thus travelled on another socket than its request, and TCP answered nearly every packet with a bare
acknowledgement. On the machines of [`fleet`](../experiments/where-the-time-goes.md) a packet costs about 24 µs outside the JVM, whatever it carries. A node of 30 had 174 replication connections.

## Options

| Option | Verdict |
|---|---|
| Set `TCP_QUICKACK` to 0 after each read | Not built. It needs no protocol, but a sender without acknowledgements can reach its congestion window of 10 packets, and then stalls for 40 ms. |
| One connection per pair of nodes | Not built. It has a third of the connections again, but each message would cross two more loops, and each crossing waits for [a paced iteration](pacing.md). |
| Only the smaller name connects | Not built. The other node could not ask for a connection, and a restarted node would wait for its peers' backoff. |
| **Either node connects, and both may send** | Kept |

## Design

`PeerChannel` is one end of a connection, with the counts of both directions. `PeerLink` has the queue and the attempts, and sends on one channel at a time.

- **Negotiation** needs no new field. Both nodes have feature level 5, and the accepting node sends only if the loop counts are equal. Nodes of 0.3.0 and 0.4.0 keep one connection per direction.
  So do control connections, whose refusal is the evidence of a killed process, and those of state transfers and diverted renewals.
- **Simultaneous opens** leave two connections. The smaller name keeps its choice, and the larger one sends where messages arrive. Nobody closes the other connection, which would lose the frames in it; it ends after 40 s of silence.
  My first rule let both nodes adopt an accepted connection and cancel their own attempts. Each would then close the connection that the other has just adopted.
- **A switch** can reorder and lose messages, as a reconnection can. It sends a frame of one byte, so that the replicas on both nodes repeat what is outstanding.
- **Only the gossiped address** attracts messages. Another process with the peer's name gets no response, as before.
- **Any input counts as an acknowledgement's progress,** because the acknowledgement now waits behind data on a slow link. If one direction is lost, its receiver has no input, and replaces the connection.
  An acknowledgement that finds the send buffer full follows in a later sweep.

`DuplexConnectionTest` has a case for each rule.

## Measurement

20 nodes with one loop each ran the rates of `fleet-small`, without routers, on an idle VM with 32 cores. Each row is one cluster, with three steps of 4 s. The segments are those of the whole machine, so most are the clients'.

| Connections | Segments with data, 1,000/s | Other segments, 1,000/s | Cores of the loops |
|---|---|---|---|
| One per direction | 217, 218, 221 | 113, 113, 115 | 8.23, 8.00, 8.26 |
| **Duplex** | 224, 221, 224 | 96, 96, 97 | 8.37, 8.28, 8.42 |

The peers write at most 50,000 times a second there, and duplex connections remove 17,000 acknowledgements; without [the limit on writes](pacing.md#writes-to-peers), 24,000.
**I had expected one per write, and on the loopback interface it saves no CPU time.** The duplex run also had 111 view changes against 23, with no fault; their cause was not recorded.
It is kept for machines on which a packet is expensive, and because it halves the replication connections. Its gain there was not measured by itself.
