# A continuous backup lost times and settings in the upgrade from 0.3.0

**Found by** an independent tester (a model), with a follower that ran through the rolling upgrade.

| Effect | Cause | Fix | Test in `BackupFollowerTest` |
|---|---|---|---|
| Each change between an old and a new serving node counted as a replacement. A busy namespace got a gap, and an idle one lost its only log, and with it every earlier time. | 0.3.0 reports the group id 0, which was compared with the real one. | An id of 0 matches any. A real replacement still ends the watch. | `groupIdThatAnEarlierReleaseOmitsIsNoReplacement` |
| The history never got resized counts, pins or drains, and a restore exited with 0. | The settings were read again only if a fingerprint changed, which lacked the feature level. | They are also read when the level changes, and every second while the namespace has shard sets. | `settingsAreReadAgainOnceTheFeatureLevelHasRisen` |

Adding the level to the fingerprint would have fixed only this trigger: a join that declares key hashing, the expiry of an absent worker's pin and every command below level 4 change the
settings without raising their version.

**Cost.** Two more reads per second for each namespace with shard sets.
