# A leader could not proclaim on a full node

**Found by** an independent tester, through the etcd API.

**Symptom.** A Proclaim or a put with `ignore_lease` that enlarged a leased key got `database space exceeded`, although a new Campaign of that size succeeded. It also waited as a bulk write.

**Cause.** Only a put with a `session_id` counted as ephemeral.

**Fix.** So does a put with `keep_session` whose key has a session. Execution follows from feature level 5 on.

**Test.** `AllocationTest.putThatKeepsASessionCountsAsCoordinationOnlyForAnEphemeralKey`.

**Cost.** Up to three lookups of the key for such a put.
