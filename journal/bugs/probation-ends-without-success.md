# Probation ended although its trial preparation had not succeeded

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** A worker whose preparations failed after 6 s was asked for 300 in 30 s: its whole share, three times.

**Cause.** A timer ended the probation while the trial ran. And the limit of one shard was the balancer's, so a successor with an instance id was asked for all its predecessor's shards in each probation.

**Fix.** From feature level 5, the timer repeats every second while the worker has an incomplete preparation. A worker on probation prepares only its trial shard, whatever has assigned the others, except for those of a leaving owner.

**Rejected.** Requiring a success would keep a worker on probation for ever if no shard is worth moving to it.

**Cost.** One log entry per second of a long trial. A repaired successor waits for the end of its probation, as a new worker does.

**Test.** `ShardMovesTest.workerWhosePreparationsFailSlowlyIsAskedForOneShardAtATime`.
