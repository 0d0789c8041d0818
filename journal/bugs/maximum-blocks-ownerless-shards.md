# With `--max-shards`, ownerless shards waited for the preparations of others

**Found by.** An independent tester (a model), on node processes of 0.4.0.

**Symptom.** Three workers at their maximum of 10 handed shards to a new one, and one failed. 4 of its 10 shards waited for the whole preparation of 30 s, and for ever if that failed.

**Cause.** The planner compared a maximum with a worker's assigned shards, and the grant with its owned ones. So a donor had capacity as soon as a handoff was planned.

**Fix.** A shard in a handoff takes capacity on both workers (`LimitedHandoffs`). A free shard without a receiver cancels a handoff, and takes its capacity on the receiver.
A handoff that cannot be cancelled, as one for a pin, ends at once when an ownerless shard needs its capacity on the owner.

**Rejected.**

- Releasing the donor's shard at once in every case makes two grants unprepared instead of one, and lets a broken worker take shards from their owners.
- Letting a release wait until its receiver has capacity deadlocks two full workers that exchange shards for a pin.

**Cost.** A cancelled preparation is wasted. A full worker receives a shard only after its own has left.

**Tests.** `UnservedShardsTest.ownerlessShardsDoNotWaitForOtherPreparationsAtTheMaximum` and `pinnedShardDoesNotWaitForThePreparationOfTheShardThatItDisplaces`.
