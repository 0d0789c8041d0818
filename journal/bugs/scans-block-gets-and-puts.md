# Reads of a large shard set blocked the gets and puts of its namespace

**Found by** an independent tester (a model), before the release of 0.5.0.

**Symptom.** 200 callers read a set of 32,768 shards, and other clients' gets took 2.2 s and puts 3.2 s, instead of 0.26 and 0.37 s in 0.4.0. With 2,000 callers, 1,945 calls failed, until 21 s after the load had ended.

**Cause.** [`ApplyQueue` yields after a long step](bursts-of-long-steps.md), and a confirmed scan ran within the step that added it to `Scans`. So the backlog of scans formed in `ApplyQueue`,
in front of all later reads and entries, where callers take no turns and timeouts are not checked.

**Fix.** While tasks wait in `ApplyQueue`, `Scans` runs its queue at the end of the iteration instead of within a step. That includes the step of an entry, which resumes the scans.
Deferring every scan gave about the same latencies, but several tests rely on a scan that starts at its confirmation, and without a backlog it gains nothing.

**Test.** `ScanSchedulingTest.getsAndPutsPassTheLongScansOfManyCallers`. In the tester's script no call failed, and gets and puts took at most 0.30 s with 200 callers and 0.36 s with 2,000.
The script counted the namespace as settled 9 s after the larger load.
