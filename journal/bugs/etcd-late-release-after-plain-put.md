# A late etcd release deletes a key that a plain Put has overwritten

**Found by** the developers (models), as a case that an [earlier fix](etcd-late-release-of-any-lock.md) left open.

**Symptom.** A release failed, its client overwrote the key with the same lease, and the release then deleted it.

**Cause.** Such a put was no acquisition. Only the comparisons around a single key noticed it, in the first attempt. LeaseRevoke, ranges and most transactions have none.

**Partial fix.** From feature level 3, each release sets `counts_overwrites` until its first conflict, so that any write of a leased key fences it.

**Cost.** One more attempt for a release that races with such a put.

**Test.** `EtcdFaultTest.firstAttemptOfAReleaseKeepsAKeyThatAPlainPutHasOverwritten`, which fails without the fix.

## Still open

After a conflict a release ignores plain puts (`pendingReleaseKeepsAKeyThatAPlainPutHasOverwritten`, expected to fail).

**Failed attempt.** Counting them in every attempt, and delaying them like other acquisitions, made that test pass. But `frequentWritesOfALockKeyHoldUpNoCall` then failed after 7 s of conflicts.
It requires a release to succeed although a put is acknowledged during each of its PINGs, and the primary cannot tell whether the client has given up since.

## Later

[Release tickets](../decisions/release-tickets.md) replaced this guard in 0.4.0. The cases above are fixed, or are [assumptions about the client](../decisions/etcd-client-assumptions.md).
