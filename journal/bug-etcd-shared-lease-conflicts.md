# etcd transactions that delete different keys of one lease fence each other

**Found by** two independent testers (models): one by reading, the other on real processes. An [unreleased fix](bug-etcd-late-release-of-any-lock.md) caused it.

**Symptom.** Of 600 concurrent transactions `If(owner absent) Then(put owner) Else(delete jobN)` with one lease, about 440 failed.

**Cause.** A put that did not run counted as an acquisition of every key of its session.

**Fix.** A session has a Bloom filter of 64 bits for the keys of such puts, and its confirmation number fences only keys that match. No bit is ever cleared, so no acquisition is missed.

**Cost.** A session takes 8 more bytes.

**Test.** `ReacquisitionTest.unexecutedPutsFenceTheirKeysButNoOtherKeyOfTheSession`, which fails without the fix.

## Still open

The keys in the filter still fence each other (`unexecutedPutDoesNotFenceAKeyOfAnEarlierOne`, expected to fail), and after dozens of distinct keys most others match too. That needs a number per key.
