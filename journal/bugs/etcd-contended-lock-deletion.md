# Other leases' acquisitions make an etcd transaction fail

**Found by** an independent tester (a model). 0.2.0 did not have it.

**Symptom.** 40 clients took and released 100 locks `/locks/N`. A transaction that deleted the 100 keys, from a client with a round-trip time of 30 ms,
failed with `UNAVAILABLE` after 7 s in 8 of 8 calls.

**Cause.** The [guard](etcd-late-revocation.md) restarts the call if any lease acquires any of its keys between the read and the commit.

**Fix.** After three conflicts the primary [delays the conflicting acquisitions](etcd-late-release-of-any-lock.md) for the duration of a few attempts.
In one run of the tester's script, 4 of 4 calls succeeded, after 0.1 to 0.6 s.

**Rejected.** An unguarded attempt after some conflicts could be delayed, and delete a lock that was acquired after the call had failed.

**Cost.** Those acquisitions wait, for up to 2 s after the last attempt. Below feature level 3 there is no delay, so a short transaction can still fail.

**Test.** `EtcdFaultTest.transactionDeletesALockThatOtherLeasesKeepAcquiring`, which fails without the fix. Its relay no longer withholds a PING until an acquisition succeeds.
