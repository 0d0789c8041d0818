# Established streams stop without an error on full nodes

**Found by** an independent tester (a model), on real processes.

**Symptom.** With `memory_bytes` above 77.5% of the heap, the member of a watch restarted. Watches and leader observations, also through the etcd API, then delivered nothing and reported no error.

**Cause.** The other members refused the reopened streams like new ones, with `OVERLOADED`. An established stream has no deadline, so its client repeated the request forever.

**Fix.** A request for a stream without a timeout counts as a resumption; clients of 0.2.0 send it that way too. It may use up to 81% of the heap, which is above what primaries admit.
In one run of the tester's script, all three streams continued within 1 s.

Beyond 81% a resumption is retried. Once a replica has refused resumptions for 60 s without admitting one, it fails them with `QUOTA_EXCEEDED` and names the node and `memory_bytes`.
An etcd watch then ends as compacted, with that reason, and etcd's lock waiters and observers read their keys again. In one run with full nodes restarted on a smaller heap, a Java watch and an observation ended that way after 66 s.

**Failed attempt.** An earlier version ended the stream at once with `LIMIT_EXCEEDED`, but that also ended streams during brief shortages,
and 22 of 224 simulator seeds failed.

**Rejected.** Admitting every resumption: the streams of a failed node could exhaust the heap of the others.

**Cost.** Resumed streams can take half of the margin with which a member catches up. A client of 0.1.0 sends no timeouts, so its new streams count as resumed. After a shortage of over 60 s the application must open its streams again.

**Tests.** `WriteAdmissionTest.resumedWatchContinuesWhereANewOneIsRefused`, which fails without the fix, and `MemoryLedgerTest.resumedStreamFitsBeyondTheReserve`.
`WriteAdmissionTest.resumedWatchEndsOrContinuesDuringALastingShortage` and `EtcdWatchTest.watchThatCannotResumeEndsWithoutItsStream` also fail without it.
