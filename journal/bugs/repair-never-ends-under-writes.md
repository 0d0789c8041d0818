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

## A learner below 0.8 MB/s

**Found by** another independent tester (a model). Under 500 puts of 1 KiB a second, a spare node with syncs of 1.2 s or a link of 2 Mbit/s stayed a learner. No call failed.

**Cause.** It needs over 5 s for a reply of 4 MiB, so it counts as stalled, and the clients are never slowed.

**Failed attempt.** I sized a learner's replies to take 3 s, between 1 and 4 MiB; less than 1 MiB failed `slowLearnerLeavesClientsAMinimumRate`. In the simulator,
whose client waits for its writes, the repair then ended at 250-700 KB/s. On real processes it did not, in one run each. With the slow disk nothing changed.
With the slow link the clients were slowed to 95-190 puts a second, and 21,527 calls had failed after 105 s. That is worse than the bug, so the change was undone.
A member that is slower than the load would also fall behind again once it had joined.

**Wrong conclusion.** A learner that fetches less than the clients write never catches up, and clients cannot be slowed to any rate, so I called it a limit. But the repair need not wait for it.
A lagging member is better than a dead one: once the quorum needs it, the writes wait and it catches up, whereas a learner would leave the group without a quorum for good.

**Fix.** A learner replaces an unreachable member as soon as clients have outrun it between two of its replies (`LearnerLag.isOutrun`). It votes only once it has the epoch's first state, like any new member. A move of a healthy member still waits.

At first the new member then changed its source after 60 ms without a reply, lost the log that the primary kept for it, and downloaded four checkpoints: over 200 s after the writes had ended, instead of 120 s. It now stays with the first source for 5 s.

**Tests.** `SlowLearnerTest`: the member is replaced under writes, no write fails, it catches up once they end, and the group survives a further failure.

**Cost.** The new member lags for as long as clients write more than it fetches. After a further failure, the group waits for that lag: under 150 s in the test, at 250 KB/s.

**Not covered.** A learner reports no progress during a checkpoint's download. If clients write 256 MiB during one download, it starts again.
