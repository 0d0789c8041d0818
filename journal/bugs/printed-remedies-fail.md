# Every command of the printed remedy failed after three of five nodes were lost

**Found by** an independent tester (a model), in a browser.

**Symptom.** The status page said to start one node and to remove the three dead ones. Each removal was refused, and so were the forced recoveries after them. `status` printed only each group's last command, with the catalog's at the end.

**Cause.** The page tried to gain a majority by removing nodes, but a removal needs that majority itself. It also omitted the removals for which a recovered catalog waits. Its test compared the text with the same wrong sequence.

**Fix.** `RemedyPlan` serves both. It asks for enough new nodes to outnumber the absent ones, and then lists the confirmation, the loss declarations, the catalog's recovery, the removals and the namespaces' recoveries.
Nodes of 0.3.0 block those, so it has them upgraded or removed.

**Tests.** `PrintedRemediesTest` runs the printed steps on real clusters that have lost 2 of 3, 2 of 5 and 3 of 5 nodes, and `ReleaseUpgradeTest` during a rolling upgrade.

**Limit.** A forced recovery can still refuse where the operator [must decide](../decisions/forced-recovery.md), and then names the option. That is usual after a survivor of 0.3.0 has been restarted for its upgrade, so the plan announces it.

The list of commands also lost its scroll position at each reload, and is now shown whole. There is no cost.
