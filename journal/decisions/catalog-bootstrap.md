# Choosing the first catalog

## Problem

The catalog orders namespace creation, but nothing orders the creation of the catalog. Two `init` calls through
different nodes, an `init` on a wiped node, or a crash half way must not give two catalogs or two cluster ids, and must
not leave nodes that no later `init` can use.

## Options

These were compared by counterexample; only the last was built.

| Option | Counterexample |
|---|---|
| Each node accepts the first cluster id that it hears | Concurrent calls give n1 one id and n2 another. The handshake then separates them for good. |
| Lock all nodes with a lease, then commit | The coordinator stores its id and crashes. The leases expire, and a second call picks another id. |
| Agree on the id and the members, then start the group | Startup names each member's process. One restart between the two steps blocks the group, and a retry under a new group id needs a second agreement. |
| Start an inactive candidate group first, then choose one candidate by single-decree Paxos | None found. |

## Choice

The Paxos value is (cluster id, group id, members) of a group whose members have all started durably. Whoever finds an
accepted value can finish it without starting anything, so it survives a reboot of every node. Each node deletes its
losing candidates once it knows the winner. The catalog's primary activates the group and creates `default` by itself,
so the caller may disappear after the choice.

No membership exists yet to define a majority. A ballot needs every endpoint, every live node in gossip and a majority
of the seeds. Calls whose node sets do not intersect create separate clusters with different ids. A wiped node that is
its own only seed, and that no former peer reaches within 2 s of its start, is such a case.

`InitTest` reboots all nodes at a sweep of instants during an `init`, and runs five concurrent calls.

## A lost catalog

Forced recovery of the catalog runs the same ballot for the next generation, among a majority of the known nodes. It
copies nothing: gossip holds a descriptor of every active group, and the new catalog adopts a group when a request first
names it. Each generation allocates group ids from its own range. The sealed revisions are lost, so from then on a new
namespace starts at the wall clock in microseconds.
