# A late deletion removes a lock with a short lease id below feature level 3

**Found by** the author of the release tickets, who stated it as a limit of the upgrade. An independent tester (a model) reproduced it on real processes of both releases.

**Symptom.** With a dead node of 0.2.0 in the cluster, a primary of 0.3.0 left a new namespace at level 2. (A dead node of 0.3.0 did not have that effect in twelve attempts.) A deletion of `lock/c` that a new node received after its client's deadline then removed a later acquisition. Through a node of 0.3.0 it did not.

**Cause.** A key with a short lease id may be an ordinary one such as `jobs/12`, so its deletion is first tried without a ticket. Levels below 3 ignore the guard of that attempt.

**Fix.** Before such an attempt the node reads the namespace's level, until it has once seen level 4. Below level 3 the deletion waits like any other release. The [rewrite of an adopted key](etcd-withdrawal-after-adoption.md) closes the other half of the gap, since it is what the guard of 0.3.0 compares.

**Cost.** In such a namespace the deletion of `jobs/12` through a new node also waits, until the absent node returns or an upgraded node becomes the primary. Locks with other names have no protection there, as in 0.3.0.

**Tests.** `LevelThreeReleaseTest.deletionOfALockKeyIsNotSubmittedAtALevelThatIgnoresItsGuard`.
