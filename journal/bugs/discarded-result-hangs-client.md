# A discarded result hung campaigns, and then all writes of their client

**Found by.** An independent tester (a model). The [discarding of idle results](cached-results-exhaust-heap.md) introduced it, so no release has it.

**Symptom.** On full nodes, a client was cut off for 35 s while the responses to 12 campaigns were on their way. The campaigns never completed, although its
session held the elections. After 4,096 further writes, every write of that client failed.

**Cause.** To discard results, the primary raised the client's lowest pending number, which declares the requests abandoned. A retry then got `OUTCOME_UNKNOWN`, which
clients retry under the same number. Session commands have no timeout, so they did that for ever, at the head of the write pipeline.

**Fix.** The entry discards the results and leaves that number alone. A retry gets `CLIENT_EVICTED`, as for any other evicted result. Released clients then
register again and repeat their session commands. Keeping the results of requests without a timeout was rejected: those of a dead client would stay for ever.

**Test.** `ResultEvictorTest.retryWithoutATimeoutLearnsOfTheEvictionAlsoFromARestoredMember`. An older case there had expected the wrong code.

**Cost.** The client's other writes in flight end with an unknown outcome. Only feature level 3 has such entries.
