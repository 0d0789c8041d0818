# A changed shard count gave a hashed key two owners

**Found by** a review of the design, and reproduced on real processes by an independent tester (a model).

**Symptom.** A worker mapped keys with `getShardIndex` and the default options. The set was resized from 8 to 16 shards, and a worker with the new count joined. Both then made accepted fenced writes for the same keys.

**Cause.** A resized set accepted all its counts at once, unless a worker had declared that it hashes keys.

**Fix.** From feature level 5, a join is refused while a member or a revoked owner has another count, unless both have declared that they hash no keys. [The decision](../decisions/key-hashing.md) has the options.

**Tests.** `KeyHashingTest.anotherCountIsRefusedUnlessAllWorkersHashNoKeys` and the four tests after it. Half of the simulator's hashing workers now omit the declaration.

**Cost.** A rolling deploy that changes the count needs the new option, which clients before 0.5.0 lack.
