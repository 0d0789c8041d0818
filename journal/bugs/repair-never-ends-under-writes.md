# A dead member was never replaced under large writes

**Found by** an independent tester (a model).

**How it showed.** Under 50 puts of 1 MiB a second, a repair had not ended after 91 s, and ended 0.5 s after the writes did.

**Cause.** The learner had to be within 1 MiB of the commit number, and each commit checked that again and discarded the barrier. Backups
counted as lagging because of entries that nobody had committed yet. Nothing slowed clients that outran the learner.

**Fix.**

- The learner's lag is checked only when the barrier is appended, and a backup's lag counts committed entries only.
- While a learner fetches the log, clients may append half as much as it fetches (`LearnerLag`). The limit ends when the learner is unreachable,
  has made no progress for 5 s, or the change waits for a member anyway. The learner reports after each reply that it has stored.
- The learner must have reported within 500 ms or since the barrier. On slow disks the barrier is repeated until it has.

My first version allowed the learner half the barrier's age. The simulator found 3 of 500 runs on slow disks in which every barrier ended just too early.

**Test.** `SlowDeviceTest.replacesAMemberUnderContinuousWrites`, which failed before. The first case now ends 9 s after the death, at 60 MB/s.

A reader suspected that a very slow learner could slow clients without limit. It cannot: clients wait only while it lags by over 1 MiB, and only while its
replies are less than 5 s apart. `slowLearnerLeavesClientsAMinimumRate` requires 512 KiB in every 6 s, and passed without a change.

**Cost.** Writes slow down to half of a slower learner's rate during its catch-up, and wait up to 5 s for one that stalls.

## A stated limit: a learner below 0.8 MB/s

**Found by** another independent tester (a model). Under 500 puts of 1 KiB a second, a spare node with syncs of 1.2 s or a link of 2 Mbit/s stayed a learner. No call failed.

**Cause.** It needs over 5 s for a reply of 4 MiB, so it counts as stalled, and the clients are never slowed.

**Failed attempt.** I sized a learner's replies to take 3 s, between 1 and 4 MiB; less than 1 MiB failed `slowLearnerLeavesClientsAMinimumRate`. In the simulator,
whose client waits for its writes, the repair then ended at 250-700 KB/s. On real processes it did not, in one run each. With the slow disk nothing changed.
With the slow link the clients were slowed to 95-190 puts a second, and 21,527 calls had failed after 105 s. That is worse than the bug, so the change was undone.
A member that is slower than the load would also fall behind again once it had joined.

**Why it is a limit.** A learner that fetches less than the clients write never catches up, so the only remedy is to slow the clients to its rate. Until its next reply, a very slow learner looks like one that
has stalled for good, and following it without a lower bound would let a node that is no member stop the namespace. The bound could be another number, but some bound must exist.

**Test.** `SlowLearnerTest` shows that no write fails, and that the learner joins once the writes end.
