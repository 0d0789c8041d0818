# New clients exceeded the write rate

**Found by** an independent tester (a model). At `--writes-per-second 50`, 30 new clients each sent 100 puts and a deletion, and made 3,000 puts in 0.6 s.

**Cause.** A write that no rate limits took its client's waiting puts along, and that client owed their tokens. Each new client could run up one such debt. It was the third bug of that rule, after
[an unbounded debt](deletions-bypass-write-limit.md) and [debts that starved others](write-debts-starve-other-clients.md).

**Fix.** There are no debts. Every limited write takes a token. The puts ahead of a write on a session, an election or a shard set may take theirs from one reserve of 32 per namespace, which refills by taking turns like a client.
So a namespace admits at most its rate, a quarter of a second of it, and 32. A deletion or transaction waits behind its client's puts; the etcd API sends releases in pipelines of their own.

**Rejected by reasoning.** An overdraft of the common bucket stops all other clients until it is paid: 8 s for one resignation at a rate of 1. With deletions in the reserve, one client that puts and deletes would keep it empty.

**Cost.** A resignation behind more than 32 waiting puts, or after others have used the reserve, waits for its client's turns.

**Tests.** `NamespaceLimitsTest.newClientsThatDeleteKeysObeyTheWriteRate` and `sessionCallsLetNoPutsBypassTheWriteRateOrStarveOtherClients`.
