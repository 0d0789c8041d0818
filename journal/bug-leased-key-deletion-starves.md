# The deletion of a leased key starves (open)

**Found by** an independent tester (a model), in the fix of the late etcd Unlock. 0.2.0 does not have it.

**Symptom.** With a round trip of 20 ms, 10 of 10 deletions of a key named like a lock's timed out while another client kept writing it.

**Cause,** by reading. `ReleaseCall.deleteCandidate` reads the key, waits for a round trip to the client, and starts again if the key has changed.

**Fix and test.** None yet. The earlier fix stays, because its bug gave a lock two holders.
