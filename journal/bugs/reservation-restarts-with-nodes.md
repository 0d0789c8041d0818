# A restart of the nodes extended a reservation

**Found by.** An independent tester (a model).

**Symptom.** With a rejoin timeout of 60 s, shards had no owner for 103 s after a rolling restart.

**Cause.** Each replica counted a timer from its own execution of the entry, so a replay or a snapshot started it again.

**Fix.** While a reservation exists, the primary logs the progress of the timers every second. It needs feature level 3.

**Test.** `ShardContinuityTest.restartsOfAllReplicasNeitherRestartNorShortenAReservation`.

**Cost.** One log entry per second in a namespace with a reservation.
