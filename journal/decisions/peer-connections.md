# Peer connections

## Problem

Heartbeats must not queue behind replication, and neither behind state transfer. A killed node must be noticed within
milliseconds. After a partition, TCP waits out its retransmission backoff, which grows with the partition's length.

## Options

| Question | Options | Choice |
|---|---|---|
| Direction | One connection per pair, or one per direction | One per direction. It needs no tie-break for simultaneous opens and works when the two nodes have different loop counts. It costs twice the descriptors, and TCP acknowledgements cannot ride on replies. Replication later got [a shared connection](duplex-connections.md). |
| Loop of a connection | One connection and a hand-off per message, or one per loop | One per replica loop. A group's loop is its id modulo the loop count, and the accepting node moves the connection to the loop that the handshake names. With equal loop counts no replication message crosses a loop. |
| Silent connection | `TCP_USER_TIMEOUT`, ping messages, or receiver acknowledgements | The receiver returns its frame count every 400 ms while bytes arrive; five sweeps without one replace the connection. The socket option is blind behind a proxy and absent with NIO. A ping waits behind the data on a throttled link and would end a healthy transfer. |
| Silent connect | A short timeout, or overlapping attempts | Overlapping: a new attempt every 300 to 600 ms, each with 5 s. A short timeout would never connect over a slow link. |
| Dead process | Refused connect only, or also accept-then-close | Both. A proxy in front of a dead node accepts first. |

Timeouts count sweeps, not time, so a node that resumes from a pause does not drop its connections for that reason alone.
Each control frame repeats the sender's cluster id: two nodes without one may connect and then join different clusters.

## Measured

Three node processes with one loop each behind the fault proxy, 12 namespaces with one sequential writer each, on a
32-core VM with a load average of about 25 from other work. The slowest write of all writers, in one run:

| Fault of a node that holds primaries | Slowest write |
|---|---|
| None | 26 ms |
| `kill -9` | 108 ms, 58 ms, 136 ms |
| `SIGSTOP` | 389 ms, 470 ms |
| Partition | 461 ms, 359 ms |
| `SIGTERM` | 11 ms |

A wiped replica of 50 MB took 0.9 s from recovering to normal, with the default limit of 200 MiB/s.
