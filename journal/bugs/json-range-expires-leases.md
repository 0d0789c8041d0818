# Large JSON ranges expired the leases of other namespaces

**Found by** an independent tester of 0.4.0. While six gateway clients listed 600,000 keys, keepalives through the same node took up to 5.5 s, and 4 to 8 leases of 2 s expired per run.

**Cause.** The gateway encoded a whole response in one task of the event loop that also serves keepalives.

**Fix.** `BodyEncoder` encodes one page of a range, or one chunk of a watch's revision, per iteration. The next part is a timer and not a task, because Netty runs tasks for up to a second before it reads its sockets.

**Cost.** One iteration of the loop per 4,096 keys.

**Tests.** `BodyEncoderTest`; `EtcdGatewayTest.rangeOfSeveralPagesIsOneArray` and `EtcdLargeRangeTest` check the results and the budget.
