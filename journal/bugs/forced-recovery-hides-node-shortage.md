# A forced recovery without enough nodes hid the reason

**Found by** an independent tester (a model). Two of the three nodes with a required label were dead. `force-recover` waited for its whole timeout, exited with 4 and blamed a healthy node.

**Cause.** The shortage was a retryable failure. Each attempt first waits 3 s for a primary, so the deadline fell inside an attempt, whose timeout replaced the reason.

**Fix.** A shortage of nodes, with or without labels, refuses the recovery at once.

**Test.** `RecoveryPreviewTest.shortageOfNodesIsRefusedWithItsReason`.

**Cost.** The command no longer waits for nodes that are started after it.
