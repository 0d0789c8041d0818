# Two processes replaced each other in different sets

**Found by.** An independent tester (a model).

**Symptom.** A successor joined two sets between its predecessor's two joins. Each was replaced in one set, and both exited.

**Cause.** The client counted a first join, which displaces any holder, per set.

**Fix.** It counts one per namespace and instance id. Further joins wait for its result, and repeat its incarnation.

**Test.** `ShardOptionsTest.joinOfASecondSetIsNotTheFirstJoinOfTheClient`.

**Cost.** Concurrent first joins take one more round trip. Namespaces share no order, so the race remains for sets in different namespaces.
