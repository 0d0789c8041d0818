# An etcd Put that had timed out overwrote a later one

**Found by** the author of the release tickets, who stated it as an assumption. An independent tester (a model) reproduced it on real processes, and on etcd 3.4.

**Symptom.** A link delays a client's bytes, or its node pauses. The Put times out, the client writes the key through another node, and the first value then replaces the second. A deletion of a key without a lease, a transaction and a Proclaim did the same.

**Cause.** Only releases of leased keys were ordered against later calls.

**Fix.** Each write carries a revision that precedes its cancellation. After a conflict since that revision it needs a ticket and a PING. [The decision](../decisions/ordered-etcd-writes.md) has the proof and the options.

**Tests.** `EtcdLateWriteTest`, `RecentWritesTest` and `EtcdAssumptionsTest.putThatHasTimedOutKeepsALaterValue`, which was an expected failure. The tester's script now ends with the later value for both keys.
Twelve writers with timeouts of 2 to 500 ms ran for 50 s against real nodes that paused in turn. A watch saw 185 of 19,510 puts out of order before the fix, and none of 17,013 with it.

**Cost.** Unconditional writers of one key reach about a third of their earlier rate. Writers of mostly different keys lose up to a sixth.
