# Retransmission in state transfer

**Problem.** A replica repeated an unanswered request on a timer: after 200 ms for log entries (replies of 1 MiB), after
1 s for checkpoint chunks (a window of 2 MiB). On a slow link the reply was not lost but queued, so each repetition
queued a duplicate in front of the next reply. The delay then passed the stall timeout, the transfer restarted under a
new id, and the replies in the queue were discarded on arrival. A link that many recovering groups share behaves alike.

`DataFailureTest.recoveryOverAThrottledLinkNeedsOneCheckpointTransfer` showed it: 1 MB of state, a link of 100 kB/s and
writes of about 45 kB/s. After 90 simulated seconds the replica was still at op-number 293 of 1,637, in both seeds. The
replication module's test of a slow transfer had missed it, because it delays replies but gives duplicates no cost.

**Options** (reasoned, only the last was built).

- Longer timeouts move the threshold and slow down every real loss.
- The source ignores repeated requests until its connection is replaced. That ties the protocol to TCP's loss model,
  and the requester still sees silence.
- A small probe instead of the request, answered on both connections. The ordinary answer shows that the source lives.
  The bulk answer queues behind the data, so it proves that a missing reply is lost.

**Choice.** The probe (`BulkReplyMonitor`). A real loss costs one more round trip and a tick. Reordering can cause a
duplicate, never an error. The test passes with 12 of 12 seeds.
