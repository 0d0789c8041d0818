# A paused client with read-only transactions ends nodes

**Found by** two independent testers (models), on real processes.

**Symptom.** Clients with 16 read-only transactions or `getShardSet` calls in flight were paused, and half-full nodes
exited with `OutOfMemoryError`.

**Cause.** Only the result of a plain range was charged for its objects, refused for an unwritable connection, and, with
transactions, withdrawn from a full backlog.

**Fix.** `ResponseElements` counts the objects of a queued response of any type. Every read that can have a large result
is refused while its connection is not writable, and can be withdrawn.

**Failed attempts and alternatives.** Queuing encoded responses was considered. Watch responses share their objects
between connections, and encoding would copy them for each.

**Tests.** `ResponseBacklogTest`.

**Cost.** Such reads are retried more often on a saturated connection.
