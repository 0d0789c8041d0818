# A dead receiver of a state transfer throttles writes for 10 s

**Found by** an independent tester (a model). The [fix for transfers from a nearly full node](transfer-restarts-on-full-node.md) had caused it.

**Symptom.** On disks of 400 MB, the overwrites of one namespace stalled once for 10 s, and timed out. The logs show that a lagging member had started and then stopped within 1.4 s.

**Cause.** `TransferMonitor` counted a transfer as advancing for 10 s after its last request, even if the receiver was dead. For that time the source kept
its checkpoint and log, and limited the group to about 100 KB/s.

**Fix.** A transfer no longer counts once its receiver has been unreachable, without a request, for 2 s. A shorter pause keeps the download.

**Test.** `AbandonedTransferTest.deadReceiverDoesNotThrottleWrites` requires over 25 puts a second; its workload achieved 6 without the fix. `brieflyPausedReceiverKeepsItsDownload` covers the pause.
On real processes I killed a wiped backup during its download, in one run each. Before the fix a put timed out after 10 s. With it the first second of puts took 2.5 s, and none failed.

**Cost.** A receiver that is unreachable for over 2 s may have to repeat a download from a nearly full node.
