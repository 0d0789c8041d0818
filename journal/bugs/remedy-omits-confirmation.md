# The printed remedy omitted `confirm-restart` after a power loss

**Found by** an independent tester (a model), who ran the printed steps after random failures of real processes.

**Symptom.** Five nodes lost power, and a member of the catalog and one other node stayed down. `status` printed only `node remove n3 --lost`. No group served after it, and any forced recovery
later in the same plan was refused. A second `status` then named `confirm-restart`.

**Cause.** A restarted catalog [waits for every node](majority-of-nodes-serves-replaced-group.md), but `status` reported that only for a group with a primary. The loss declaration replaces the reply of the member alone.

**Fix.** If the catalog needs a loss declaration, all its running members are unconfirmed, and a further node is absent, its remedy begins with `confirm-restart` and states the condition (`GroupHealth`).
Namespaces need no such step, because the catalog confirms them.

**Tests.** `ReplacedMajorityTest.remedyAfterAPowerLossConfirmsTheRestartOnlyIfAFurtherNodeIsAbsent` failed before. `ClusterPageTest` checks the combined remedy.

**Cost.** The confirmation is superfluous if the same plan declares that further node lost too.
