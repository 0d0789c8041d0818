# `node-faults` failed one operation (cause not isolated)

**Found by** an independent tester (a model), with `scenario node-faults --seed 730105` on 0.2.0: one operation failed during the fault of a single node.

**Result.** The unchanged scenario later passed two runs on that seed, the second at 3ea24ef2. No change was aimed at it.

**Cause: not established.** The report does not name the operation or its error. A run for comparison shared the machine with builds, reached a load
average of 290, and was ended after its first fault, because running nodes were unreachable. One failure in a whole run is also too rare for a single pass to prove a fix.

**Test.** Only the scenario.
