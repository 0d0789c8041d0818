# A cancelled etcd deletion removed a later lock during an upgrade from 0.3.0

**Found by** the author of the release tickets, who stated both cases as limits of the upgrade.

**Symptom.** Three members ran 0.3.0, and a fourth node with 0.4.0 served the etcd API. A proxy held each request of a prefix deletion while another key in the range was acquired. The client was killed during the third
attempt, and that attempt then deleted a later acquisition. Separately, by reading: below level 3, a lock whose key does not look like `NAME/LEASE` was deleted without any guard.

**Cause.** As in 0.3.0, a range lost its guard after two conflicts, so that its deletion could not starve. Below level 3, only the keys of known lock recipes waited for the guard.

**Fix.** A range keeps its guard, and every deletion waits below level 3. With the same proxy, none of nine cancellation points deletes the acquisition, with members of 0.3.0 or of 0.4.0.

**Tests.** `LevelThreeReleaseTest.eachAttemptIsLimitedToWhatPrecededItsPing` and `deletionOfALockKeyIsNotSubmittedAtALevelThatIgnoresItsGuard`.

**Cost.** Until the last node of 0.3.0 is upgraded, each deletion reads the level first, and that of a range under constant acquisitions can fail after 7 s. A node that still runs 0.3.0 keeps that release's gaps in its own etcd API.

**Second reader** (a model). That node runs released code, and its unguarded attempt equals a native deletion, so no new node can refuse it. `ReleaseUpgradeTest.rangeDeletionThroughAnEarlierNodeKeepsALaterLock` is expected to fail.
