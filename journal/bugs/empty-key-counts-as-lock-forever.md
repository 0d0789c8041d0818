# An empty key from before the upgrade counts as a lock forever

**Found by** a model that read the change; a unit test confirmed it. 0.2.0 does not have it.

**Symptom.** A namespace rose to feature level 3 with a key that had no value and a TTL of 12 hours. After that session had ended, a successor's locks still had to wait
an hour for unrelated data with that shorter TTL.

**Cause.** Such a key [may be a lock](lock-outlasts-replacement.md), so its TTL became the namespace's longest lock TTL, which never falls.

**Fix.** The session is marked instead, and its whole TTL counts until it ends. A lock that is acquired afterwards records its own TTL.

**Tests.** `LifecycleTest.emptyKeyFromBeforeFeatureLevelThreeCountsOnlyUntilItsSessionEnds`, which fails without the fix.

**Cost.** The state cannot tell such a key from a lock. So it delays a deletion while its session lasts, and afterwards counts as any ended lock does:
a restore or forced recovery waits 5 minutes instead of 60 s.
