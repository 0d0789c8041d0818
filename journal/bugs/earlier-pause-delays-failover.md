# A harmless pause delayed the next failover beyond a TTL of 2 s

**Found by** an independent tester (a model), also in 0.4.0.

**Symptom.** One backup, or every node, paused for 0.9 s, which cost nothing. When the primary hung half a second later, its backups noticed after 1.2 to 1.4 s. In 6 of 11 trials, 20 to 64 of 100 workers with a TTL of 2 s lost their grants.

**Cause.** Only the suspect's own delays were bounded. The probe's tolerance also followed the observer's and the other nodes' delays of up to 1 s, and so did the heartbeat timeout.

**Fix.** One bound, 650 ms, applies to every learned deadline. A longer delay counts as an outage, and is not learned.

In six trials of the tester's script, with earlier pauses of 0.5 to 0.9 s, no grant was lost.

**Cost.** Nodes that pause again and again for over 750 ms now lose their primaries each time. Before, that began at 1.1 to 1.6 s.

**Test.** `DetectionTest.earlierPauseLeavesTheViewChangeTimeBeforeGrantsEnd`.
