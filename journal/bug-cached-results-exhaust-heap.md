# Cached results exhaust the heap

**Found by:** Independent testers (models).

**Symptom.** About 80 transactions that write and read a range ended all nodes. The results of dead clients also filled a node that had no keys.

**Cause.** The client table counted the encoded size of a result and kept its objects, which take seven times as much. Only a client's next write
removed its results, and nothing limited the clients of all namespaces.

**Fix.** Results stay encoded, in chunks, also in a snapshot, whose bytes are unchanged. While memory is short, `ResultEvictor` logs a write whose
request number is below its lowest pending number. Every release then discards the idle client's results and executes nothing. Unregistering such a
client would also have disturbed its next write, so that is done only for surplus registrations beyond the reserve.

**Test.** `HeapAccountingTest` (cached ranges), `ResultEvictorTest`.

**Cost.** Each member encodes each result. A primary keeps a result until its request times out, but its successor does not know that timeout. On a
nearly full node, a retry over 15 s after a view change can therefore end with an unknown outcome.
