# A second reading of the tests that the last fixes changed

A reader (a model) who had written none of these changes compared each changed or deleted test with its earlier form.

| Test | Verdict |
|---|---|
| `pauseOfTheProcessStartsNoSecondCallback` | **Weaker, as is the promise.** The release now overlaps a blocked serial callback after a twentieth of the TTL. The old test contradicted the next one, so [one promise had to yield](../bugs/serial-loss-waits-for-callback.md). The new one checks that time to the millisecond. |
| `serialReleaseStartsBesideARunningPreparation` | Allows that delay instead of none. The release still precedes any successor. |
| `releasesBehindAHungSerialCallbackMove` | Rightly replaced: it required a move that 0.4.0 does not promise. Its successor checks that the shards stay served. They still do not move. |
| The rest of `BlockingCallbackTest` | As strict. The fixture answers reopened streams, and seeds the client. |
| `ResumedNodeStatusTest` | Has two more requests for each pause, but had shrunk from four clusters to one. The reader restored the four. |
| `BackupReportsTest` | The same assertions. No case passes a `delay_millis` above 2^31 any more. |
| `SickNodeTest`, `LateRenewalTest`, `ReadQueueTest` | The old cases remain, beside new ones. |
| The tests that left `ShardMovesTest` and `UnservedShardsTest` | As strict or stricter, in `CrashLoopTest`, `TakeoversTest` and `IdentityOrderTest` |
| `HealthModelTest.loopWithAThirdOfItsCpuTime…` | Inverted with reason: the old rule [lost grants in five runs of six](../decisions/node-health.md). A loop whose own process takes its CPU time still must not fail, now for a minute. |
| `OwnerStreamTest`, pacing | The same bounds, after 2 s of overload. A new case covers the time before. |
| Forced recoveries in the simulator | They pass the decisions that the command now demands. Two tests that required no decision now require the refusal, since they asserted unsafe rules. |
| `SlowLearnerTest` | The old test asserted the fault, that the dead member stays. |
| `FullDiskQuorumTest` | Stricter: checkpoints no longer spare the entries that the backup lacks. |
| `MoveCommandTest` | Its two expected failures concerned three calls that are now one. `NamespaceMoveTest` checks both on the nodes. |
| `deletionOfKeysThatNeverHadALeaseNeedsNoPing` | **Weaker:** one PING for each connection, and no range deletion. That is the [cost of ordered writes](../decisions/ordered-etcd-writes.md). |
| `EtcdPartitionTest`, `node-broken-connection.js` | The same assertions, for a write that needs no PING. Any other no longer has an unknown outcome there. |
| `EtcdQueueTest`, frequent writes | Only the first competing put must precede its PING, because the later ones now wait for the campaign. |
