# A starved node cost all grants just after a rolling restart

**Partly fixed.**

**Found by** a tester (a model): 3,000 sessions with a TTL of 2 s and 18,000 shards, on three nodes of one core. After a rolling restart, the node with all primaries ran for 2 ms in every 62. Every grant was lost.

**Cause.** The two other nodes were late too, because their compilers shared the core. So they tolerated the stalls, and the starved node was not three times as late as they were. It failed after 1 s, and the view change took another.

**Fix.** [Starvation is a deficit of CPU time](../decisions/node-health.md#the-whole-process), whatever the peers' delay. The balancer also gives nothing to a node that its compilers saturate.

**What remains.** Three runs of the script lost 18, 792 and 0 grants to the starvation, and 0, 276 and 972 in the restart's last step. Other processes shared their cores.
In those seconds both survivors use their whole core, while hundreds of clients connect and the compilers run. In the one run whose logs were read, the view had changed 0.1 s after the first suspicion.

Three later runs lost 0, 162 and 0 of 18,000 grants, and none in the restart. In the failing one, both survivors knew of the starvation within a second and had changed all views 0.13 s later, so the detector is not what remains.
The starved node learned of the new views 1.3 s after them, and 27 of 3,000 sessions lost their grants. Presumably their clients had no usable connection to another member: `MemberSelector` delays a dial while a member
is merely slow. That was not traced. `StarvedNodeTest` on three nodes after a rolling restart lost no grant in 16 seeds.

**Test.** `HealthModelTest.starvedNodeFailsAlthoughItsPeersAreLateToo`, and `StarvedNodeTest`.
