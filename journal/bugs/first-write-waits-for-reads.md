# A client's first write waited for its whole backlog of reads

**Found by.** An independent tester (a model), in a record of overloaded Java clients. After a restart of all nodes, one client's writes were not sent for 11 s, while its reads and the writes of other clients succeeded.

**Symptom.** In a namespace with `--reads-per-second 100`, a client started 1,500 lists and then its first put. The put timed out after 10 s. It took 10 ms if the client had written before, and at most 20 ms in Go, Node and Python.
Opening a session is a write too, and so is the resignation of a client that the group has evicted.

**Cause.** A client registers before its first write. The Java client retried that request like a read, and so queued it behind all earlier reads and their flow control. 0.3.0 does the same.

**Fix.** The registration has its own queue, and takes the turn of the writes that wait for it.

**Test.** `CongestionTest.firstWriteDoesNotWaitForABacklogOfReads`.
