# One client's delayed put fails the lease, lock and delete calls of other etcd clients

**Found by** an independent tester (a model). The same script passes on 0.2.0, where a list delays no write.

**Symptom.** While a paged list delayed puts of 500 KB, another client of the same node waited 7 s for LeaseGrant, the put of a lock key and its deletion, and got `no leader`.

**Cause.** All etcd connections of an event loop shared one ordered write pipeline per namespace. The refused put stayed at its head, so the writes behind it
never reached the primary's allowances for small writes, sessions and deletions.

**Fix.** `WriteClass` assigns each command to one of five pipelines, which share the embedded client's connections. Concurrent etcd calls need no order.
In one run of the tester's script, none of 135 lease and lock calls failed, and the slowest took 1.0 s. They still wait at the primary while it holds an earlier write for 500 ms.

**Tests.** `KeyspaceTest.writesWithDifferentAllowancesShareNoPipeline`, which fails without the fix, and `WriteTest.refusedWriteDelaysOnlyItsOwnPipeline`.
`EtcdPipelineTest` checks the delay and the eviction of a pipeline through the real listener.

**Cost.** Up to five entries in a namespace's client table per event loop, instead of one, and a further method of `RawNamespace`.

**Limits.** The class follows from the request alone, so a small transaction that reads one large value can still delay its class. A native client's sessions, resignations
and deletions wait behind its own delayed put, because its writes take effect in call order; the second test shows this for a deletion. Renewals and reads have their own queues.
