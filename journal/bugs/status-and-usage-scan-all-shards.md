# A burst of status or usage calls ended every grant

**Found by** an independent tester of 0.4.0. With a set of 65,536 shards, 1,000 clients called `status` or `getUsage()` once at the same time. Pings took up to 9.6 s, and
all grants on those nodes ended, also in other namespaces. Any read right permits both calls.

**Cause.** Each call scanned all shards of each set on the primary's event loop, in about 5 ms, and one confirmation released all waiting calls in one task. Each `status` also
surveyed every node by itself, with no limit but 8,192 requests in progress.

**Fix.**

- A set of 8 shards or more keeps its summary until an entry changes it (`ShardSet.getSummary`). All reads between two changes share one scan, whether they come from `status`, `getInfo`, the list of sets,
  the metrics, `/ready` or the etcd API. The result of a logged command never uses that cache, so it cannot make replicas differ.
- `QueryBatcher` runs equal `status` and `namespace list` requests in turn. Those that wait share the next survey, which starts after they have arrived. Responses leave at 64 KiB per
  millisecond, and the 1,025th waiting request is refused as overloaded.
- A local status of one namespace, which the etcd API asks for, describes only that group and the catalog.

Counters that each change updates would need no scan at all. They were rejected because a shard's state also follows from its assignee's availability, so one change of a worker would have to visit all its shards.

On real nodes, three bursts of each kind now cost no grant, and the longest ping was 28 ms.

**Cost.** A `status` that arrives while another waits for an unresponsive node starts up to 500 ms later. A set that changes in every iteration is still scanned once per iteration while it is polled.

**Tests.** `ControlLimitsTest.concurrentStatusRequestsShareTheirSurveys` (252 writes of a surveyed node without the fix, against a limit of 100), `QueryBatcherTest`, and
`PlannerPropertyTest.readsOfAnUnchangedSetShareOneScan` and `cachedSummaryEqualsThatOfARestoredCopy`.
