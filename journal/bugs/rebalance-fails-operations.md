# `rebalance` failed 7,560 operations

**Found by** an independent tester (a model), with `scenario rebalance --seed 730108` on 0.2.0.

**Result.** At 51bf52a the unchanged scenario passed its one run on that seed: none of 91 million operations failed, and the slowest
took 5.1 s. No change was aimed at it.

**Cause: not established.** [An earlier failure](../decisions/overload.md) consisted of calls that the busiest namespace shed during the growth, and
the client's congestion control has changed since 0.2.0. No run has compared those changes one by one. The scenario has
[alternated](../decisions/scenarios.md) between passes and failures before, so one pass proves little.
