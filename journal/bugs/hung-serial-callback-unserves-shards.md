# The shards behind a hung serial callback were unserved

**Found by** the developers (models), as [the cost of strictly serial callbacks](../decisions/shard-callbacks.md).

**Symptom.** The set asked for several shards, and the first `onReleased` hung. `isOwner` was false for the others, which no other worker got until an eviction.

**Cause.** The request ended the grant locally at once, although its release had only been queued. Earlier attempts all tried to move those shards, which needs an overlap or a move without `onReleased`.
But a shard need not move to be served.

**Fix.** With serial callbacks, a requested release ends the grant when its callback starts. This also holds for a replacement, and it shortens the unserved time of every long serial handoff.
A leave, a close and a loss still end all grants at once.

**Cost.** Such a shard still does not move, and `shards status` counts it as `stuck` and unserved. `onLost` of its grant comes at its turn, as before.

**Test.** `BlockingCallbackTest.shardsBehindAHungSerialCallbackStayServedUntilTheirRelease`. It replaces an expected failure that required a move.
That one had failed for another reason: its simulated executor ran the hung callback at the hang timeout.
