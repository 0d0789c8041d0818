# Consecutive long writes kept ownerless shards from being granted

**Found by.** An independent tester (a model), on node processes.

**Symptom.** One client kept eight transactions with a comparison of 200,000 keys in flight. Puts took under a second, but the 10,000 shards of killed workers stayed unowned until the load stopped.

**Cause.** The planner cannot read the state during a long entry, and ran only at ticks and at the ends of iterations. By then the next long entry had always begun.

**Fix.** A round that meets an unfinished entry runs directly after that entry's last step, up to four times, which can fill the limit on pending decisions. The compactor has had such a rule; timers and expiry do not need one.

**Cost.** Up to 16 ms of the event loop after a long entry, and only while the planner has work.

**Test.** `PlanningBetweenLongEntriesTest`.
