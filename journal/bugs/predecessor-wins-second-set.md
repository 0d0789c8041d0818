# Two processes replaced each other in different sets

**Found by.** An independent tester (a model).

**Symptom.** A successor joined two sets between its predecessor's two joins. Each was replaced in one set, and both exited.

**Cause.** The client counted a first join, which displaces any holder, per set.

**Fix.** The first join of a further set in the namespace repeats the incarnation of the previous membership, unless that was left in order. A first version
had no such exception, and `ShardsTest` failed: a long-lived client could no longer take over an id that it had once used in an unrelated set.

**Test.** `ShardOptionsTest.joinOfASecondSetIsNotTheFirstJoinOfTheClient`.

**Cost.** Concurrent first joins take one more round trip. For several namespaces, see [takeover-across-namespaces.md](takeover-across-namespaces.md).

**A successor with an older session,** found by another tester by reading: if it first joined a set that was new, its incarnation was that session's generation, and it was refused in
the set that it shared with its predecessor. From feature level 3, a first join outranks its instance id in all sets of the namespace, which costs one look-up per set.
Test: `ShardContinuityTest.firstJoinOfANewSetOutranksAPredecessorWithALaterSession`.
