# No standby was rebuilt while workers kept joining

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** With one join a second, 2,000 of 4,000 shards lacked a standby for over 2 minutes after a failure.

**Cause.** Standbys were built only outside the join window, which each join extends.

**Fix.** Missing standbys are built in every window but a set's first, in which the first workers own shards that they will not keep. Replacements for zones and for the spread still wait.
A join starts a scan of all shards, which takes 0.2 to 0.3 s of CPU for 65,536. Within a window it covers only the shards that lack a standby.

**Cost.** A standby that is built during a scale-out may be replaced after it.

**Test.** `ShardMovesTest.standbysAreRebuiltWhileAWorkerKeepsJoining`.
