# The keepalive of an expired lease renewed a native session

**Found by** an independent tester. An etcd client chose the lease id 1 and missed its TTL. A native session then got the id 1. The client's next keepalive succeeded, so it did not learn that its lock was gone,
and it kept a killed native leader in place for 12 s at a TTL of 3 s.

**Cause.** Native ids come from a counter that skipped only the ids in use, and an etcd client has no generation to tell two sessions apart.

**Fix.** From feature level 5, opening a session moves the counter past its id, if that is within 2^40 of it. The counter does not reach other ids.

**Cost.** Native ids can have gaps. The rule does not cover a lease that ended below level 5, or one of a replaced group.

**Test.** `SessionTest.counterAssignsNoIdThatAClientHasChosen`.
