# A name with an unpaired surrogate was granted and never reported

**Found by.** An independent tester (a model).

**Symptom.** The campaign did not complete, or the shards had no callbacks, although the session held the grants.

**Cause.** Protobuf encodes the surrogate as `?`, so the grant named an election that the client did not know. Two different names could also mean one election.

**Fix.** A campaign or join with such an election name, set name or instance id fails with `InvalidArgumentException`.

**Test.** `ElectionNameTest.nameWithAnUnpairedSurrogateIsRefused`.

**Cost.** None.
