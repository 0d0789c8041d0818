# One host takes all connections of a node

**Found by** a model that compared the documentation with the promises, and shown in the simulator.

**Symptom.** A program that leaked clients filled the budget of connections, and no other client could connect.

**Cause.** The budget did not distinguish its holders.

**Fix.** `ConnectionBudget` counts the connections of both APIs by host. While one host holds more than half of the limit, the others
may exceed it by a 32nd, at most 256 connections. The file descriptors for that come from those reserved for peers and files.

**Failed attempts and alternatives.** Closing a connection of the largest host could cost a correct client behind a proxy its
leadership. A limit per host would lower the capacity for such a proxy. Clients on the leaking host itself are still refused.

**Tests.** `ConnectionShareTest` and `ConnectionBudgetTest`.

**Cost.** `connections` can exceed its limit by the reserve.
