# Other leases' acquisitions make an etcd transaction fail

**Found by** an independent tester (a model). Still open; 0.2.0 did not have it.

**Symptom.** 40 clients took and released 100 locks `/locks/N`. A transaction that deleted the 100 keys, from a client with a round-trip time of 30 ms,
failed with `UNAVAILABLE` after 7 s in 8 of 8 calls.

**Cause.** The [guard](bug-etcd-late-revocation.md) restarts the call if any lease acquires any of its keys between the read and the commit.

**No fix.** An unguarded attempt after some conflicts could be delayed, and delete a lock that was acquired after the call had failed. The lease does not identify the client,
because python-etcd3 takes a new one for each acquisition. The manual advises a range deletion, which has no guard.

**Test.** `EtcdFaultTest.transactionDeletesALockThatOtherLeasesKeepAcquiring`, expected to fail.
