# A failed Lock removes a key that its client has read since

**Found by** an independent tester (a model), on real processes.

**Symptom.** A client cancels a waiting Lock over a delayed link, reads its key through another node, and waits for its predecessor. The node then removes the key, and a third client gets the lock too.

**Cause.** The only guard of the withdrawal was the revision of the key, which a read does not change.

**Fix.** The first key of a queue is never withdrawn, and a call that names a waiting key adopts it in the log. [The decision](../decisions/etcd-key-adoption.md) has the options, and the case that remains.

**Tests.** `EtcdQueueTest.failedLockKeepsAKeyThatItsClientHasAdopted`, `failedLockKeepsAKeyThatWasShownAsTheLeader` and `lockThatArrivesAfterItsCancellationTakesNoFreeLock`; `KeyAdoptionsTest`.

**Cost.** One more round trip to the client for each Lock, and more cases in which a failed call leaves its key until it is repeated or its lease ends.
