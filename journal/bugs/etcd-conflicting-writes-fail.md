# Conflicting etcd writes failed without a fault

**Found by** an independent tester (a model), on real processes. It was a regression of [the order of etcd writes](../decisions/ordered-etcd-writes.md), and was never released.

**Symptom.** Over 90% of the transactions of 256 connections on the same 128 keys failed. Under `--writes-per-second 100`, conflicting puts reached a third of that rate, and some failed.
A range deletion each second made even the puts of new keys conflict.

**Cause.** Only each connection's requests for tickets were bounded. A write with a ticket waited behind the first attempts of all other connections, in their pipeline, until the ticket expired. Each refused attempt also took a token of the rate.

**Fix.**

- `TicketLimit` belongs to an event loop, a namespace and a write class. Its window, of 2 to 128 writes, shrinks while writes with a ticket take over 400 ms. A stalled client loses its slot after 1 s.
- A write whose key another write of that loop and class has open joins that queue without a first attempt.
- Writes with a ticket have their own pipelines.
- The token of a refused attempt admits one write with a ticket (`RequestThrottle`). Only an attempt that has paid earns that credit, so the rate still bounds the log.

My first version skipped the attempt only after a refusal, and had no credit. On busy cores, the initial burst of attempts still timed out, and 400 writers of 1,000 keys had 1,838 errors.

**Tests.** `OrderedWriteTest`, `TicketLimitTest` and `NamespaceLimitsTest.refusedEtcdWriteAndItsRetryWithATicketCountOnce`. The first and the last fail with the fix disabled.
The tester's checker of the order found no violation in 3,017 acknowledged and 2,720 broken calls under faults. These are single runs of the tester's loads on four shared cores, so only large differences count. No call failed with the fix.

| Per second | Without any order | With the bug | Fixed |
|---|---|---|---|
| 256 connections, transactions on 128 keys | 81 / 227 | 3 / 5, errors | 47 / 75 |
| 1,000 connections, transactions on 32 keys | 1,659 | 167 | 955 |
| 400 writers of 10 keys, limit 100 | 100 | 32 / 34, errors | 81 |
| 550 writers of 10 keys, limit 100 | 100 | 26, errors | 88 |
| 400 writers of new keys beside range deletions, limit 100 | 96 to 100 | 28, errors | 97 |
| 20 writers of one key, limit 10 | 10 | 4 | 8 |

**Cost.** Each event loop can take three more entries in a namespace's client table. The node's queue has no timeout of its own: writes waited for up to 13 s under the limit, against 6 s without any order.
During an outage, a queued call without a deadline can therefore fail later than after 7 s.
