# A deeply nested request fails nodes and shared connections

**Found by** an independent tester (a model), on real processes.

**Symptom.** A client with read rights sent 400 bytes with an unknown field that nested 98 deep, and each node failed in
turn. At depth 97 a forwarded put closed a replication connection. An etcd Txn of depth 50 closed the embedded client's
connection, which other namespaces share.

**Cause.** A request just within protobuf's limit of 100 exceeded it once another message enclosed it, and was then
parsed where errors are fatal.

**Fix.** Both APIs discard the unknown fields of requests. `MessageShape` measures the encoded request first, and a
nesting above 48 gets `LIMIT_EXCEEDED` on a connection that stays open. Log entries are parsed as before.

**Failed attempts and alternatives.** A lower recursion limit in the parser alone would close the connection, with the
client's other calls.

**Tests.** `RequestShapeTest` and `EtcdBudgetTest.deepTransactionGetsAnErrorThatNamesItsDepth`.

**Cost.** One more pass over each request that is not a flat get or put.
