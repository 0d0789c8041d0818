# A restart within the TTL lost a worker's drain and pins

**Found by.** An independent tester (a model).

**Symptom.** A drained worker without an instance id got shards after `kill -9` and a restart. Its drain came back after `shards resume`, and its pinned shards stayed elsewhere.

**Cause.** The earlier session was still a member, so the join created a second record of the name. The settings stayed on the first.

**Fix.** A join inherits the drain of the latest member with its name. Once only one record of a name has a member, it takes the pins of the earlier ones, and their
drains are dropped. Transferring a drain then was rejected: stopping one of two live workers with the same name would drain the other. A returning
worker prefers the record with settings, then the latest. It needs feature level 3.
The first version ignored the order of the processes. A second tester showed that a dead session then discarded the drain of its successor.

**Test.** `ShardContinuityTest.drain*` and `pinsFollowTheNameThroughCrashes`.

**Cost.** About 64 bytes per worker without an instance id.
