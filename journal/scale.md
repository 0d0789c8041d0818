# Scale on separate machines

All runs are single runs at 3c32644, on 60 VMs of 4 cores, with 20 VMs of 8 cores for the load. Traffic between these VMs
passes through user-space tunnels that use the same cores, the least round trip is 3 ms, and processors differ by up to
a factor of 2. The load generator drives one machine, so each of the 20 ran `bench --endpoints` with a twentieth of the
workload in 15 namespaces of its own, and checked its own history. That is less skew between namespaces than `forlane` has.

| Load | Result |
|---|---|
| `forlane` | 19 generators ran together and achieved their full 137,800 ops/s; the twentieth started 90 s late and its result was not collected. No failed operation, view change, expired session or violation in 23.7 million operations. Per generator: read p50 4.4-9.2 ms, read p99 15-29 ms, write p99 14-30 ms. |
| 4 times `forlane` (580,000 ops/s, 160,000 sessions), one node killed | **Collapsed.** The 18 generators that finished achieved 217,000 ops/s, and 98,745 sessions expired. Three of them held their full rate. No violation in 36.7 million operations. The busiest VMs were at 96-97% CPU and the median at 89%. |
| 10 times `forlane` (400,000 sessions), one node killed | **No result.** 19 of the 20 generators aborted when their status request timed out in the handshake, so no history was checked. Afterwards all 302 groups served, and three sampled nodes had logged no false suspicion. |

The target of ten times the load is missed, and the bottleneck is not isolated. At this scatter nearly every request is a
packet of its own, which costs a system call in the node and more in the tunnel; one sampled tunnel process had used 200 s
of CPU. That a generator either held its rate or collapsed suggests a feedback in the client: timeouts open probe
connections, which add load. `forlane.md` found and fixed such a feedback after these runs. Sessions expired because the
queues were in the network, where a renewal has no priority.

## 600 nodes

Ten nodes per VM, compiled with C1 only, beside a second cluster of one node per VM. Both were idle, without sessions.

| | 60 nodes, 300 namespaces | 600 nodes, 3,000 namespaces |
|---|---|---|
| CPU per node, mean of 60 over 20 s | 4.2% of a core | 4.6% |
| Bytes sent per node and second, median | 4,960 | 5,170 |
| Connections per node, median | 68 | 80 |
| RSS, median | 123 MB | 134 MB |

Creating the 3,000 namespaces took 38 s. After a `kill -9`, the first node declared the victim dead 4.2 s later, when its
suspicion ended, and all 599 knew within 0.4 s more. The 600 nodes were not run under load.
