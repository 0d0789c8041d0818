# A restarted worker lost its shards to their standbys

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** A worker with a rejoin timeout was killed and restarted at once, and its preparations outlasted the old session. All 20 shards went to standbys, and it got 20 others.

**Cause.** A standby took each ownerless shard whose assignee still prepared it, also from the owner's successor, and no former worker was recorded.

**Fix.** [The same rule](queued-move-bypasses-standby.md) as for queued moves. With a rejoin timeout the shards stay with the successor. Without one, the standbys serve them until it has prepared them.

**Cost.** Reserved shards are unserved for the rest of the preparation. The replicated state does not name a shard's last owner, so a primary that starts between the owner's end and the next grant assumes that an assignee with a rejoin timeout was that owner.

**Tests.** `ShardMovesTest.restartedWorkerGetsItsReservedShardsAlthoughTheyHaveStandbys` and `standbysServeTheShardsOfARestartedWorkerWithoutAReservationUntilItHasPreparedThem`.
