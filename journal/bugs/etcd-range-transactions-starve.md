# etcd transactions with a range deletion fail each other and block other writers

**Found by** an independent tester (a model). An [unreleased fix](etcd-late-range-deletion.md) caused it.

**Symptom.** Without a fault, 400 clients each deleted a range and put a leased key into it, in one transaction. 330 calls failed with `UNAVAILABLE`.
Other clients' leased puts in the range timed out, and puts outside it took up to 2.3 s.

**Cause.** Each commit fenced all concurrent attempts. These requested a delay of the range, from which they were exempt themselves, so it stopped only other writers and was renewed continuously.

**Fix.** After two conflicts a call sets `exempts_ranges`, so that only its deletions of single keys keep their limit. Ranges have no delays any more.
In one run of each of the tester's scripts, all 400 calls succeeded in 1.2 s, no other call failed, and the slowest put took 0.16 s.

**Failed attempt.** Guarding a range in every attempt, with delays for progress, was that earlier fix. It admits one commit per read, PING and write, however the delays are ordered.

**Cost.** A contended range deletion takes up to four log entries and three PINGs. 48 threads made 4,915 transactions in 15 s; on other cores the tester measured 229 before this fix, and 18,070 without any range guard.

**Tests.** `ReacquisitionTest.rangeDeletionDelaysNoPut` and `EtcdFaultTest.rangeReplacementSucceedsAlthoughAnotherCommitsDuringEachPing`.

## Still open

The attempt after two conflicts can apply late and delete a later lock (`EtcdFaultTest.pendingRangeDeletionKeepsALaterLockAfterTwoConflicts`, expected to fail).

## Later

[Release tickets](../decisions/release-tickets.md) replaced this guard in 0.4.0. The cases above are fixed, or are [assumptions about the client](../decisions/etcd-client-assumptions.md).
