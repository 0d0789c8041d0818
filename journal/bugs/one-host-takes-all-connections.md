# One host takes all connections of a node

**Found by** a model that compared the documentation with the promises, and shown in the simulator.

**Symptom.** A program that leaked clients filled the budget of connections, and no other client could connect.

**Cause.** The budget did not distinguish its holders.

**Fix.** `ConnectionBudget` counts the connections of both APIs by host. While one host holds more than half of the limit, the others
may exceed it by a 32nd, at most 256 connections. The file descriptors for that come from those reserved for peers and files.

**Failed attempts and alternatives.** Closing a connection of the largest host could cost a correct client behind a proxy its
leadership. A limit per host would lower the capacity for such a proxy. Clients on the leaking host itself are still refused.

**Tests.** `ConnectionShareTest` and `ConnectionBudgetTest`.

**The reserve was too small.** A review of the recorded bugs noted that all other hosts together kept at most 256 connections. In the simulator, with a limit of 32, the clients of 16 other hosts were not all served.
A connection beyond the reserve now replaces the newest one of the largest host, until the shares are equal or that host has a quarter of the limit.
The objection to closing connections is met by sparing each one that has opened or renewed a session, watches grants, has used etcd's leases, locks or elections, or belongs to a node's etcd API.
The newest is chosen because a leak is the likeliest owner, and the old connections include the routers' watches.
`ConnectionShareTest.otherHostsReplaceTheConnectionsThatHaveNoSession` fails without this.

**Still open.** A host that has a session on each of its connections leaves the others only the reserve. The node cannot tell it from a proxy with that many workers, and closing one could end a leadership.
`ConnectionBudgetTest.otherHostsGetAShareBesideAHostThatLeaksSessions` is an expected failure. In a simulated cluster the other hosts were still served in 5 to 8 of 20 seeds, probably through backups, which pass writes on.

**Cost.** An evicted client loses its watches' connection, and an etcd write in flight has an unknown outcome. The etcd API admits a connection before its TLS handshake, so at the limit a caller without a credential can cause an eviction. `connections` can exceed its limit by the reserve.
