# etcd transactions that delete different keys of one lease fence each other

**Found by** two independent testers (models): one by reading, the other on real processes. An [unreleased fix](etcd-late-release-of-any-lock.md) caused it.

**Symptom.** Of 600 concurrent transactions `If(owner absent) Then(put owner) Else(delete jobN)` with one lease, about 440 failed.

**Cause.** A put that did not run counted as an acquisition of every key of its session.

**Fix.** A session has a Bloom filter of 64 bits for the keys of such puts, and its confirmation number fences only keys that match. No bit is ever cleared, so no acquisition is missed.

**Cost.** A session takes 8 more bytes.

**Test.** `ReacquisitionTest.unexecutedPutsFenceTheirKeysButNoOtherKeyOfTheSession`, which fails without the fix.

## Second fix

Each of these tests fails without its change.

- The keys in the filter still fenced each other. A namespace now also has the numbers of its last 512 such keys (`RecentKeyNumbers`, up to 40 KiB), and the filter decides only after evictions
  (`unexecutedPutDoesNotFenceAKeyOfAnEarlierOne`).
- A delay covered the key's whole lease. It now does so only for a rewritten key, or if it lasts at least 1 s (`shortDelayAdmitsOtherKeysOfTheSession`).
- A delay included the time for which its call had waited for other delays, so they grew to 2 s. It is now at most four times the duration since the third conflict
  (`EtcdFaultTest.slowEarlierAttemptDoesNotExtendTheAcquisitionDelay`). With 32 threads that create and delete four keys, the slowest call took 10.1 s and failed in one run before this change, and took 2.3 to 3.3 s in three runs after it.

## Still open

An attempt to create a key with the lease that it has is an acquisition of that key, and must fence its release. 32 threads that contend for four keys with one lease, at a round-trip time of 30 ms,
made 29 and 38 releases in 5 s; the tester measured 324 on 0.2.0 and 405 on etcd. Transactions that request delays are exempt from each other's, or they could block each other, so they can still starve a release
(`delayProtectsAReleaseFromAnotherContendedTransaction`, expected to fail).

## Later

[Release tickets](../decisions/release-tickets.md) replaced this guard in 0.4.0. The cases above are fixed, or are [assumptions about the client](../decisions/etcd-client-assumptions.md).
