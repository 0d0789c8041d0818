# The deletion of a leased key starves

**Found by** an independent tester (a model), in the fix of the late etcd Unlock. 0.2.0 does not have it.

**Symptom.** With a round trip of 20 ms, 10 of 10 deletions of a key named like a lock's timed out while another client kept writing it.

**Cause.** `ReleaseCall` read the key, waited for a PING to the client, and started again if the key had changed. A repeated
Campaign did the same. The PING had no timeout.

**Fix.** After one conflict the call confirms once more and then ignores further writes. If another call has deleted the key,
a deletion takes effect at the last revision without it. DeleteRange sends a PING only for a key that ends with its own lease.
A call whose PING is not acknowledged within 7 s fails without effect.

**Tests.** `EtcdFaultTest.frequentWritesOfALockKeyHoldUpNoCall`, `deletionKeepsAnAcquisitionThatBeganDuringItsCall` and
`unlockFailsWithoutEffectIfItsClientAcknowledgesNoPing`.

**Cost.** Ignoring all further writes also ignored a new acquisition, which could give [a second holder](etcd-stuck-release.md).
A release now ignores only the writes that are no acquisitions.
