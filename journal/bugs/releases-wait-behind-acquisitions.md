# `shards join` killed healthy commands whose releases waited behind acquisitions

**Found by** an independent tester, with 4,000 shards and a serial command that needs 20 ms per `acquired`.

**Symptom.** A second worker joined, and the first was killed after 30 s for not answering a release that it had not yet read. Its restart did the same to the second: 4 kills in 170 s.

**Cause.** Only answers to earlier `release` and `prepare` events restarted the release timeout, and `acquired` has no answer.

**Fix.** Two more signs of progress through earlier events restart it: the answer to an earlier heartbeat, and input that leaves the pipe. The second needs no option. Both end at the release itself, so they cannot hide one that hangs.
An allowance per queued `acquired` was rejected: at the documented 16 events per timeout, a hung command with 4,000 shards would be killed after two hours.

**Remains.** A command without heartbeats must handle what it has read ahead within one release timeout.

**Cost.** While a release is unread, each poll opens the pipe through `/proc` to count its bytes.

**Test.** `ShardsTest.progressThroughEarlierAcquisitionsRestartsTheReleaseTimeout`.
