# A survivor whose replica could not start counted as empty

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it in the simulator, with an injected exception in the replica's restart. No trigger on real processes is known.

**Cause.** Such a node answers a survey without the replica. A forced recovery then continued without its log, and deleted it.

**Fix.** Every member that replies must report its replica, as an empty one does once it has started to recover. Otherwise the recovery, or the deletion of a lost namespace, is refused and names the node.

**Test.** `ForcedRecoveryTest.survivorWhoseReplicaCannotStartDoesNotCountAsEmpty`, which failed before.

**Cost.** The operator must repair or stop that node first.
