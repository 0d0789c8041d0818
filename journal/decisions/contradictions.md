# Contradictions between the promises of 0.4.0

Independent readers (models) compared the brief and the manual of 0.4.0, and listed the statements that disagreed. Each was checked against the present manual by reading; only the rows that name a test or a journal entry have more evidence.
**Kept** means that the product now keeps the stronger statement. **Corrected** means that the statement was wrong, and that the manual now says so. **Open** means that it is right, and that the product misses it; the [known issues](../../docs/reference/known-issues.md) list those.

## The cluster

| Stronger statement | Against | Result |
|---|---|---|
| No loss while a majority of the current configuration survives | Losses in retired configurations count too | The assumption stays. A new epoch can depend on the state of the former one until its members have it, and a returning member counts as lost until it has recovered. |
| Restarted replicas rejoin by themselves | A group of three can wait although two members run | Open, as the price of safety: a disk that cannot be proven current may lack an acknowledged write. See [restart confirmation](restart-confirmation.md). |
| Never two leaders, also with pauses | A drift below 10%, and no pause that the clocks omit | Wrong as a belief of clients: one whose clock stands still cannot learn that its lease has ended. Fenced writes need no clock. See [the fault model](fault-model-limits.md). |
| No vote until recovery completes | A `loading` or `unloaded` member votes | No conflict. It has its complete log and checkpoint on disk, which is all that a vote promises. |
| No second group or stale read after restarts | Two restarted members served a replaced group | Kept, [unless the record of the recovery is lost too](../bugs/replaced-majority-serves.md). The rest is open. |
| State transfer never chases for ever | A member below 0.8 MB/s waits for fewer writes | Open. The alternative slows all clients to the speed of one broken node. |
| The scenarios' limits | Some are missed; the figures were of 0.2.0 | The figures are current. The missed limits are open. |
| A write reported as not applied never takes effect | A forced recovery could apply one | Kept: a forced recovery [needs a decision](forced-recovery.md) about such entries. |
| A group waits for an operator in three cases | It also waits for memory, disk space and stalled members | Corrected: three cases need a decision, and the others a resource. |
| Deletions always work on a full node | The last receive window delays all writes | Corrected. A log that no checkpoint can free is finite. |
| No write exhausts a node | Below feature level 4 one can | Corrected. The bound needs logged allocations, which earlier nodes cannot execute. |
| A node that 0.2.0 has filled starts with its heap | Every member can start `unloaded` | Corrected: the sentence excludes a log that needs more than the heap. The changelog's link is to the wrong section. |
| The history that a backup needs is kept | On a full node a backup can end as compacted | Corrected. Memory is finite. |
| `namespace delete` returns once all grants have expired | It passes on waits above 5 minutes | Corrected. A lease's TTL has no limit, so the command cannot wait for it. |
| No wait for the first restore after a deletion | It needs a backup of 0.4.0 and an unused name | Corrected. A later namespace of the name can have granted locks. |
| A refused credential gives exit code 1 | `backup --all` exits with 3 | No conflict: no call is refused. The list is filtered, so the command cannot show that it is complete, which is code 3 for every cause. Scripts rely on that. |
| A downgrade works while any node runs the earlier release | Such a node can join after the levels have risen | Corrected. Levels never fall. |
| Any member serves every request | Unloaded, sick and cut-off members refuse | Corrected. The last must refuse, and the others should. |
| A rolling restart needs `/ready` everywhere | Kubernetes waits for `/ready/node` | Both stay. The probe also decides the routing, so [`/ready` would remove healthy pods](../bugs/kubernetes-ignores-unready-pod.md). They differ only for a group that already has no primary, and an update can then prolong that outage. |
| A restore into a new cluster is safe after 60 s | Nothing said that the earlier cluster must stop | Corrected. Two clusters share no state. |
| Groups have three or five members | One in a single-node cluster | No conflict: that cluster is for development, and tolerates no failure. |
| The follower stays within a second | `--at-time` can lack 2 s | Corrected to the usual lag of 0.2 s. No bound holds in an outage. |
| Sessions have a reserve up to 80% of the heap | On a small heap, `heap_bytes` delays writes earlier | Corrected, by inference from the limits; not measured. |
| The table of rights is complete | It lacked `set-aside` and `confirm-restart` | Corrected: `RequestAccess` requires the cluster's admin right for each request that it does not list. |
| Three small ones | "7 s after the fault"; level 2 in an example; a doubled line of the changelog | The first two are corrected. The third is an editing error in the notes of 0.4.0. |

## Sessions, shard sets, the agent and the clients

| Stronger statement | Against | Result |
|---|---|---|
| Exactly one owner | At most one | "Exactly" is the aim, and cannot hold at every instant: a cut-off owner must reach its deadline first. Maximums, reservations and drains leave shards unowned on request. [A failed successor no longer does](../bugs/reinstated-predecessor-exits.md), and [the status page shows the rest](../bugs/status-page-hides-ownerless-shards.md). |
| The next owner starts after `onReleased` | It starts after the release timeout | Corrected. Otherwise one hung callback leaves a shard unserved for ever; `withForcedRelease(false)` chooses that. |
| A shard moves after the release timeout | It stays behind a hung callback, or without forced release | Corrected: the promise is about a shard's own callback. A shard behind another's now stays served. |
| Forced release is "always off" in `shards join` | The command is killed at the timeout | Corrected. The shard moves, and only after the command has ended, which is stronger than either. |
| Descendants die before a shard moves | Other users' processes, a paused machine, and SIGKILL for the watchdog too | Open; the guide now names the exceptions. No process can end what it may not signal. |
| A stop fits Kubernetes' 30 s | The timeouts add up to 80 s | Corrected. They are limits for faulty callbacks, and a kill before them is as safe as a crash. |
| A session ends only by a close or the cluster's report | The client and the agent end it too | Corrected. Both free grants that nobody can serve. |
| Shards move within the TTL and 500 ms | Only with a failover of 400 ms and a standby connection | The changelog's short form was wrong: nothing moves while no primary exists. All four clients now have that connection. |
| All clients behave as the Java client | Standby connections, a close inside a callback, and the time of a resignation differ | The standby connection is kept. A Go or Node callback must not wait for its own close, as both guides say: neither client detects that its caller is a callback. See [client parity](client-parity.md). |
| Go and Python have the same preparations | Node was omitted, and only Go bounded a hung one | The guide states that bound for all clients, and now names Node. |
| A shard without an owner never waits | Its `onAcquired` waits for a running `onPrepare` | The grant does not wait, as the guide now says. The wait in the client is open. |
| A failed preparation takes no shard | A successor with a lower maximum left shards unowned | Kept: `WarmHandoffTest.brokenSuccessorWithALowerMaximumLeavesNoShardUnowned`. |
| Balancing starts above 1.10 times the share | Alternating loads stay above 1.15 | Open. Following such loads would move shards without end; see [load balancing](load-balancing.md). |
| A successor gets exactly its predecessor's shards | Its own weight and maximum apply | Corrected. Otherwise no deploy could change them. |
| Only a departing worker's shards move | Loads, standbys and versions | Corrected: the table is the rule for equal shards. |
| No clock orders processes | Wall clocks do beside 0.3.0 | Corrected. That release sends nothing else. |
| A node of 0.3.0 ignores key hashing | A client should not send it there | Corrected: `FeatureGate` requires level 4 for the option. |
| The agent ends sessions "at once" | 60 to 260 ms | Corrected to "without waiting for the TTL", with a link to the figures. |
| An agent sees the exit | Not after `systemctl kill --signal KILL`, or with a sidecar | The guide now links to those cases. The agent then has no proof that the descendants have ended. |
| Each client can turn registration off | Node was omitted | Corrected; it has `agentSocket: false`. |
| Clients warn of a missing agent | `elect` and `shards join` log only errors | The page now names `--log-level warn`. Printing that one warning by default would be better, and is not done. |
| No write takes effect twice | etcd libraries repeat writes | Wrong for them: a repetition is a new call, and [etcd's requests have no id](etcd-client-assumptions.md). |
| One holder of a lock | A revoked lease, a late `lost`, and an abandoned release | Open for the release. The others are the semantics of etcd's leases, and fencing covers them. |
| A cancelled release never applies after a later call | The JSON gateway, proxies and levels below 4 | Open. The sentence links to those assumptions. |
| Kubernetes works | No test of the suite runs it | It was [tried with a real API server](etcd-consumers.md), and has no regression test. The `--lock-wait` is needed for any lease above 5 minutes. |
| One leader without a clock assumption | A drift below 10% | As the third row of the first table. |
| One Python client | The changelog lists it twice | As the last row of the first table. |
