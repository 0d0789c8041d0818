# `overload` kept 73% of its peak goodput (one run has passed since)

**Found by** an independent tester (a model), with `scenario overload --seed 730107` on 0.2.0. The limit is 80%, and 0.1.0 kept 101%.

**Suspect.** In 0.2.0, writes kept a saturated node's queue at its target, which held the window of reads at its minimum. [That is fixed](burst-costs-leadership.md):
`OverloadTest` failed 5 of 100 seeds at the CPU limit before, and none after. The unchanged scenario then passed one run on that seed.

**A comparison did not confirm it.** These runs of that seed shared the machine with builds, at load averages of 80-140. None had a history violation.

| Code | Goodput, of the peak | Writes among the successes | Groups that changed view | Shards lost |
|---|---|---|---|---|
| 0.2.0 | 85% | 41% | 10 | 0 |
| With the fix | 67% | 35% | 11 | 63 |
| With the fix | 99% | 25% | 0 | 3 |
| 0.2.0 | 83% | 39% | 0 | 4 |

All four failed some check. The runs of one version differ more than the versions do, so only an idle machine can decide.
There, 3ea24ef2 passed its one run of that seed. Shortly before, a run of f1b1e08b beside builds had failed, because its load was only 2.83 times its goodput.

**Test.** `OverloadTest` in simulated time, and the scenario.

**Still open.** At 06c3ace2, one run of that seed on an idle machine kept 73% again. 21 groups changed their view or epoch, and live workers lost 33 shards. The history had no violation.
So the fix above does not suffice. No deterministic test shows the remaining cause.

**Later.** A simulation found a collapse of slow loops, and [the limit of open requests now follows the loop](../decisions/overload.md#a-limit-that-follows-the-loop). One run of that seed then passed, with 82%.

**With the request scheduler,** the view changes came from [full collections](collection-deposes-saturated-node.md). These runs of seed 1 had eight cores, which builds also used. The generators had five, and need one per 60,000 operations a second.

| Code | Peak | Goodput, of the peak | Writes among the successes | Groups that changed view | Result |
|---|---|---|---|---|---|
| Before | 103,701 | 74% | 40% | 19 | Failed |
| Before, with a profiler | 117,912 | 76% | 37% | 31 | Failed |
| With the fix, a profiler and `G1HeapWastePercent=12` | 169,988 | 84% | 39% | 0 | Passed |
| With the fix | 179,552 | 72% | 32% | 0 | Failed; the generators did not send 68% of the load |
| With the fix, and only the first compiler, so that the generators suffice | 105,491 | 96% | 43% | 0 | Passed |
| The same, and a write counts twice in its queue's turn | 132,607 | 89% | 32% | 0 | Failed; 97.7% succeeded beside the hot namespace |

The peaks also differ with the machine's other load. The load has 30% writes, but reads and writes take equal turns, and a write costs several reads. The last row corrects that share.
It was not kept, because its one run shows no better fraction.

On a machine of its own with 32 cores, before (7d120113) and after (4384804a) alternated:

| Code | Peak | Goodput, of the peak | Groups that changed view | Result |
|---|---|---|---|---|
| Before | 123,378; 142,130; 122,979 | 76%; 66%; 84% | 11; 31; 31 | All failed |
| After | 173,364; 153,774 | 94%; 94% | 0 | Passed |
| After | 505,299 | 74% | 0 | Failed; 88% succeeded beside the hot namespace and afterwards |

The last run's threefold peak is unexplained. Each run was followed by `recovery-under-load`, which a timeout of 280 s cut short five times and which exited with 3 the last time, so leftover processes are not ruled out.

**Remains.** Beside the hot namespace, 87 to 100% of the calls succeeded where the generators sufficed, against a limit of 99%. A loop that reads late refuses the neighbors too, with a delay that can exceed their timeout.
Whether that is the cause was not traced.
