# One-way and partial link faults cost live workers their grants

**Found by** a fault run on 0.3.0 with TTLs of 2 and 3 s: 4,935 new grants among live workers. Nobody had checked whether each of them could reach a majority.

**How it was narrowed.** `LinkFaultTest` has 34 faults, each of which leaves every worker a path to a majority, with clients that prefer the primary and with spread ones.
A TTL of 2 s leaves 1.13 s from the fault to an acknowledged renewal. With two seeds, 30 of 136 runs lost grants. The fixes were applied in this order:

| Cause | Fix | Failing runs |
|---|---|---|
| A primary watched its backups with a timeout of 2.5 s. One that no longer heard them held all renewals, while its own heartbeats kept them from suspecting it. | A primary watches its backups as fast as they watch it. | 20 |
| A backup that heard its primary, but was not heard by it, forwarded renewals into the dead direction. | A heartbeat says whether the receiver's own are overdue, so the link fails at both ends. | |
| In a group of five whose successor was cut off too, its failure was detected only after the view change to it. | The successor and the other members watch each other fast. | |
| A backup without its primary held requests for 500 ms from the first request. | That time counts from the loss of the primary. | |
| A client waited 1 s for a connection to a host that dropped its packets. | It also dials another member if the host has not accepted within 150 ms. A slow handshake still gets 1 s, since that means load. | 8, after these four |
| For 1 s after a move, a client opened no further connection, even if its new member was unreachable. | A renewal that has waited for a quarter of the TTL ends that period. | 0, also of 272 |

The first fix also ends a known issue: a client of a primary that was cut off only from its backups learned of a grant up to 2.5 s late. It is in the server, so all clients have it.

**On real processes.** Five nodes behind the fault proxy, 12 workers with TTLs of 2 and 3 s, 120 shards, and 11 of these faults for 5 s each, one run before and one after the fixes.
Before, two faults caused 80 new grants each: a primary that hears neither backup, and the same for the primary and its successor in a group of five. Afterwards none did. The original run was not repeated.

**Wrong guesses.**
- For the last eight runs I first duplicated renewals more eagerly, in two variants. Neither helped; a trace of one renewal then showed it alternating between a refusing and a suspected member, without dialing the third. Both were removed.
- I first gave backups the same watch as primaries, with traffic probes. Their delays then entered the tolerated stall, and one earlier pause of a backup slowed the next failover (`DetectionTest`). They now get only the frequent heartbeats.

**Cost.** An idle node of 60 sends 150 management messages a second instead of 105, on a simulated clock. Link probes come on top: four messages a second for each peer.

**Other clients.** The last two fixes are in the Java client. They matter if a worker has lost its own link to one member while the members have a fault among them.
The Go and Python clients need neither: they dial the next member after 50 ms, and have no period without dialing. That follows from their code and a unit test; `LinkFaultTest` runs only the Java client.
