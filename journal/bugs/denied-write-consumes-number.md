# A write was applied although it was reported as not applied

**Found by** the simulator, in one of 40,000 seeds (640036475). No release has it.

**Cause.** The [fix for invalid writes](invalid-writes-stall-pipeline.md) also consumed the request number of a write that was refused with
`PERMISSION_DENIED`, here a raw command that only nodes may send. The writes behind it executed. Clients do not count that code as an executed result, so after an
eviction one concluded from the refusal that no later write had executed.

**Fix.** Only `INVALID_ARGUMENT` and `LIMIT_EXCEEDED` consume a number. Changing the client's inference was rejected, because released clients have it too.

**Test.** `InvalidWriteTest.deniedWriteKeepsItsSuccessorsFromExecuting`.

**Cost.** The writes behind a denied one are sent again, as in 0.2.0.
