# `elect` ended processes that its command had not started

**Found by** an independent tester (a model).

**Symptom.** `viewstamp elect job -- seq 1000 > >(gzip > out.gz)` exited with 0 and left an empty file. A sidecar of an entrypoint script was ended too.

**Cause.** The JVM inherits such children through the launcher's exec, and took all its descendants for the command's.

**Fix.** The tree is that of the command's reaper. After the reaper has exited, the JVM ends the orphans that it has adopted, except for
the processes that it had before the command started, and those of its own session. A daemon that a sidecar starts later still counts as the command's. There is no cost.

**Tests.** `ElectTest.childThatTheJvmInheritedIsNotEnded` failed without the fix. `treeOfAKilledReaperEndsBeforeTheSuccessorLeads` covers the adoption.
