# The balancer does not relieve a full node

**Found by** the authors. A node with a smaller heap than the others refuses new keys in all its namespaces, while other nodes have room.

**Cause.** `BalancePlanner` evens out replicas and bytes regardless of each node's size. It terminates because every move lowers the sum of
squared weights, which both nodes verify in their permits.

**Still open.** A move away from a small node can raise that sum, so it needs a new goal with its own proof of termination, and permits that
nodes of earlier releases accept. The planner also moves only backups, and the full node may be the primary. That is a new feature, and was not attempted.
No data is at risk: the refusal is definite, and `namespace move` relieves the node.

**Test.** `MemoryPressureTest.fullNodeIsRelievedByALargerOne` is expected to fail.

**Later.** [Logged allocations](../decisions/memory-allocations.md) replaced this mechanism, and the expected failures above are now ordinary tests.
