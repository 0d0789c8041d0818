# Cached results exhaust the heap

**Found by:** Independent testers (models).

**Symptom.** About 80 transactions that write and read a range ended all nodes. The results of dead clients also filled a node that had no keys.

**Cause.** The client table counted the encoded size of a result and kept its objects, which take seven times as much. Only a client's next write
removed its results, and nothing limited the clients of all namespaces.

**Fix.** Results stay encoded, in chunks, also in a snapshot, whose bytes are unchanged. While memory is short, `ResultEvictor` logs a write whose
request number is below its lowest pending number. Its execution discards the idle client's results and nothing else. Unregistering such a
client would also have disturbed its next write, so that is done only for surplus registrations beyond the reserve.

**Test.** `HeapAccountingTest` (cached ranges), `ResultEvictorTest`.

**Failed attempt.** At first only the primary that had logged a write knew its timeout, so its successor discarded a result that a retry still needed. At feature
level 3 the client table stores each client's longest timeout, and a new primary waits that long. Below that level no result is discarded.

**Cost.** Each member encodes each result. A request that has no timeout, or that an earlier primary logged below level 3, is protected for only 15 s.
