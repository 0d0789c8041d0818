# The results of writes that a full node always admits exhaust its heap

**Found by** an independent tester (a model), who suspected it from the code. A developer (a model) reproduced it on real processes.

**Symptom.** On full nodes with 256 MiB, clients of the wire protocol each sent 200 conflicting releases with a timeout of 5 minutes to one of 12 namespaces, and acknowledged no result.
Each result had 7.6 KB of keys. Two nodes exited with `OutOfMemoryError` within 52 s. With a timeout of 10 s, `memory_bytes` peaked at 207 MiB and no node exited.

**Cause.** [The margin for small results](small-results-exhaust-heap.md) exempts releases and counts. Deletions, overwrites and even refusals also cache a result. Only the client table's
limit of 64 MiB per namespace bounded these until their requests had timed out.

**Fix.** While a member is beyond that margin, a namespace's results may grow by 64 KiB. `ResultEvictor` discards the surplus through the log, from the least recent clients and first from those
with over 1 KiB. Below feature level 3 it unregisters them instead. No execution changes. The same load then stayed below 188 MiB for 120 s.

**Rejected.** Refusing these writes: a refusal has a result too, and deletions must work. Delaying them: all writes of a namespace wait in one queue.

**Cost.** On such a node, a retry after a lost response can end with an unknown outcome before its timeout. No write executes twice. A new primary allows the 64 KiB again.

**Tests.** `SurplusResultsTest`. Three of its four cases fail without the fix, and the fourth shows that earlier results stay.
