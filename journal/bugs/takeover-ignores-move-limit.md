# `--max-moves` did not limit a takeover without preparations

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** With `--max-moves 2`, all 40 releases of a predecessor ran at once. The default limit of 1,024 releases was bypassed in the same way.

**Cause.** `Takeovers.startTakeover` told the predecessor at once unless the successor prepared, and a client that is told releases everything.

**Fix.** From feature level 5 the report also waits for the last shard if the set has a `max_moves`, or the predecessors own over 1,024 shards. The planner then requests the releases within its limits. No client changes.

**Not chosen.** Withholding the report in every takeover. That is the simpler rule, but a predecessor keeps the shards for which no worker has capacity, and so would not exit. Programs that set no limit rely on that exit.
So without a `max_moves`, many small takeovers at one moment can still exceed 1,024 releases together, as many leaving workers can.

**Cost.** In those sets a predecessor is told later, and not while one of its releases is stuck.

**Test.** `TakeoversTest.moveLimitBoundsATakeoverWithoutPreparations`.
