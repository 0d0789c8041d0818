# One benchmark for failovers, restarts and deploys

**Problem.** The failover figures came from `mass-view-change`, whose 68 JVMs measure the scheduler, and from one-off scripts. Neither could run
ZooKeeper or etcd, and the load had no shard sets.

Unless noted, the alternatives were not built.

| Question | Choice | Alternative |
|---|---|---|
| A partition on one machine | nftables in a private network namespace. A node's sockets are recognized by its group id, and packets are dropped on arrival. | The fault proxy adds two sockets to each connection during the whole run, knows only Viewstamp's handshake, and hides TCP's backoff. |
| Other systems' clients do not retry | The worker does, with a new value, and latency counts from the first attempt's schedule | Every failover p99 would be infinite |
| A ZooKeeper follower becomes the leader, where a pipelined `sync` is not linearizable | Clients reconnect only to a serving follower, which they find by polling | Waiting for each `sync` would add a round trip to its reads |
| Stages of slow operations | Logs of safepoints, late loops, slow syncs and view changes on the shared monotonic clock, matched afterwards | Timestamps in each request change the wire and the path that they measure |
| Shard sets | Half of the shards. The elections keep all planned resignations, so a set's grants in a deploy can be counted exactly. | Sets only would no longer send writes with a stale token |
| The core of the disk's interrupts | 100 syncs, and the difference of `/proc/interrupts` | The totals since boot were tried; on a fresh VM they missed that core |

**Limits.** One generator loop runs hundreds of clients. When they all open TLS connections after a kill, they wait for each other: in a first small run 195 of
the slowest operations' 235 ms were `generator_late`. Real workers have a core each. A partition begins a few milliseconds after its noted time, when `nft` has
started, which counts as `detection`.

**A failure.** Four of the first eight full runs of ZooKeeper and etcd ended with an exception of the tool, whose text was not kept. The probable cause is a
returned leader that still claims its role: the tool refused two leaders, and now waits for one. One ZooKeeper run has completed since.
