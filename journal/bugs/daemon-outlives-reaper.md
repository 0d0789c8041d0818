# A daemon that forked as the command exited outlived `elect`

**Found by** an independent tester (a model), in the fixes of [the escaping daemon](daemon-escapes-watchdog.md) and
[the inherited child](elect-ends-inherited-child.md). No release had it.

**Symptom.** Without any fault, `elect` resigned while a daemon kept working, in 33 of 40 runs.

**Cause.** The reaper searched `/proc/*/status` for children, and missed one that forked and exited during the search. The JVM adopted the daemon, but
assumed that a reaper with a normal exit code leaves no orphan.

**Fix.** The reaper reads the kernel's list of its children, and the JVM ends its orphans whatever the exit code. There is no cost.

**Test.** `ElectTest.chainOfForksEndsBeforeTheLeaderResigns`. The bug is a race: without the fix the test failed in one of two runs.
