# Packet loss changed views again and again

**Found by** a tester (a model): 1,500 sessions with a TTL of 2 s on three nodes, which lost 10% of their packets. There were 11 to 55 view changes in 15 to 30 s, and up to 19,105 lost grants.

**Cause.** A probe's deadline was shorter than one retransmission, and did not follow the suspect's own delays. A suspicion counted for 500 ms after it had ended. And the primary's busy links looked sick beside the idle one between its backups.

**Fix.** [The deadline follows the suspect's delays](../decisions/failure-detector.md#slow-is-not-dead), and [a complaint compares with the peak of the other links](../decisions/node-health.md#the-whole-process).

**Cost.** For some seconds after a delay of one node, its failure is found later, after up to 700 ms.

**Test.** `PacketLossTest`, `DetectionTest.falseSuspicionLengthensTheNextDeadlineOfThatNode` and `SuspicionTest.withdrawnSuspicionCausesNoViewChange`.
The tester's script had no view change, verdict or lost grant in three runs; two of them also had the fixed-rate renewals. Just before the fix it was milder than first reported: 2 view changes, a verdict and 24 lost grants.
