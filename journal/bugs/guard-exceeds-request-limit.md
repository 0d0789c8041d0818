# The guard of a release makes a large transaction too large

**Found by** an independent tester (a model). An etcd transaction of 1,550,751 bytes that deleted 60 long keys ending in `/NUMBER` failed with
"request is too large". 0.2.0 accepts it.

**Cause,** by reading. The [guard against late releases](etcd-late-unlock.md) repeats each such key in a comparison, and the limit applies to the enlarged request.

**[Fixed later](release-guard-exceeds-request-limit.md).** `EtcdProtocolTest.transactionBelowTheRequestLimitMayDeleteNumberedKeys` now passes.
