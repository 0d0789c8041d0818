# A Lock that had failed during an outage took the lock afterwards

**Found by** an independent tester (a model), on real processes, before any release had it.

**Symptom.** Ten Lock calls for free locks timed out during a failover. All ten locks were then held until their leases ended; with etcd 3.4.23 none was.
Repeating the call did not help. A client timed out on a node that was cut off, locked and unlocked through another, and the first node took the lock again when the partition healed.

**Cause.** The embedded client repeats a write for up to 7 s, also after the end of its call. Release 0.4.0 then withdrew the key, but
[the first key of a queue now stays](../decisions/etcd-key-adoption.md).

**Fix.** A Lock or Campaign writes only after the namespace has served a read (`AvailabilityProbe`), and only if the call is still open then. That read runs during the PING.
Ending the write at the call's deadline was rejected: the node would not learn of a waiting key that it must withdraw, and a call without a deadline would not be covered.

**Later fix.** The write is [refused after a later write of its key](../decisions/ordered-etcd-writes.md), so it no longer follows a repetition and its Unlock (`EtcdLateWriteTest.delayedWriteOfAFailedLockDoesNotFollowItsRepetitionAndUnlock`).

**What remains.** The client may do neither. If the fault begins between that read and the commit of the write, or only writes are delayed, the key can still appear after the failure. etcd too keeps the key of a write in flight.

**Test.** `EtcdQueueTest.lockThatFailsDuringAnOutageTakesNoFreeLock`.

**Cost.** One more read for each Lock and Campaign.
