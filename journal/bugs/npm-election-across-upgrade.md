# A deletion did not wait for an npm election from before the upgrade

**Found by** an independent tester (a model).

**Symptom.** A leader of `election()` in npm's `etcd3`, with a TTL of 900 s, was elected on 0.2.0. After the upgrade, the deletion of its namespace
finished within 85 s, so a successor could have elected a second leader.

**Cause.** The earlier state does not tell which puts were conditional. The key has a value, and ends with the lease id in decimal, not in hexadecimal.

**Fix.** At the rise to feature level 3, a key that ends with its own decimal lease id counts as a lock. On real nodes the same deletion now still waits after 85 s.

**Test.** `LifecycleTest.npmElectionFromBeforeFeatureLevelThreeCountsWithItsTtl` fails without the fix. Its first form passed without it, because session 1 has
the same id in both notations.

**Cost.** None beyond the wait. A lock of an application's own recipe, with a value and a TTL above 5 minutes, still counts as 60 s if it predates the upgrade.
