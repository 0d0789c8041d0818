# Sessions expired while their group refused clients

**Found by** an independent tester (a model), as a regression of [the wait after a restart](replaced-majority-serves.md). Three of
six nodes started 45 s before the others, and their namespace lost the session of a live client.

**Cause.** The suspended group refused renewals, but had a normal primary, whose serving clock ran.

**Fix.** That clock stops during a suspension, which also counts as an outage for the next primary's grace period.

**Test.** `SuspendedGroupTest`.
