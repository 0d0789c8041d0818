# A drained worker stayed a standby

**Found by.** An independent tester (a model), with four Go workers, 24 shards and one standby.

**Symptom.** 20 s after `shards drain`, the drained worker was still the only standby of 6 shards. The status and the metrics counted those as protected.
After the crash of an owner, 2 of its 8 shards were granted without a preparation, because a drained worker gets no shard.

**Cause.** A shard's standbys are reviewed when its view changes, or in a scan. The preparations of a worker that leaves end in the state machine, which changes the views.
Those of a drained or stuck worker do not, and only a worker that became a candidate started a scan. The shared assertion of the tests counted a drained worker as a standby too.

**Fix.** A member that has standbys and can no longer take them over starts a scan.

**Test.** `StandbyTest.standbysOfADrainedWorkerAreRebuiltOnOthers`. `ShardAssertions.assertStandbysComplete` now rejects a drained standby, so the property tests cover it.
