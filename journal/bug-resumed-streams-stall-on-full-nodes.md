# Established streams stop without an error on full nodes

**Found by** an independent tester (a model), on real processes.

**Symptom.** With `memory_bytes` above 77.5% of the heap, the member of a watch restarted. Watches and leader observations, also through the etcd API, then delivered nothing and reported no error.

**Cause.** The other members refused the reopened streams like new ones, with `OVERLOADED`. An established stream has no deadline, so its client repeated the request forever.

**Fix.** A request for a stream without a timeout counts as a resumption; clients of 0.2.0 send it that way too. It may use up to 81% of the heap, which is above what primaries admit.
In one run of the tester's script, all three streams continued within 1 s.

**Still open.** Beyond 81% the stream waits without an error, as before. An attempt ended it there with `LIMIT_EXCEEDED`, but that also ended streams during brief shortages,
and 22 of 224 simulator seeds failed.

**Rejected.** Admitting every resumption: the streams of a failed node could exhaust the heap of the others.

**Cost.** Resumed streams can take half of the margin with which a member catches up. A client of 0.1.0 sends no timeouts, so its new streams count as resumed.

**Tests.** `WriteAdmissionTest.resumedWatchContinuesWhereANewOneIsRefused`, which fails without the fix, and `MemoryLedgerTest.resumedStreamFitsBeyondTheReserve`.
`WriteAdmissionTest.resumedWatchEndsOrContinuesDuringALastingShortage` is expected to fail.
