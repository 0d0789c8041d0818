# A daemon escaped the watchdog

**Found by** the developers (models) as a gap of the design, and reproduced by an independent tester (a model).

**Symptom.** A daemon of the command that had reset its resource limits kept running beside the successor after `elect` was killed.

**Cause.** Only its parent, the JVM, identified such a process. The kernel gave it to init if the JVM died before the watchdog ran.

| Option | Gap |
|---|---|
| The marker as a hard limit | A privileged process resets it. Not built |
| The watchdog remembers the JVM's children every 50 ms | A daemon that is younger than the last scan. Not built |
| A second subreaper between the JVM and the command | Chosen |

**Fix.** `reaper.sh` is the command's parent and adopts its orphans. It outlives the JVM, and exits only when it has no child, so the watchdog
finds every descendant. A shell cannot call `prctl`, but the attribute survives an exec: `SubreaperLauncher` is a JVM that sets it and
replaces itself with the shell. The session id and the marker still cover a reaper that is killed together with the JVM.

**Tests.** `ElectTest.daemonThatResetsItsLimitsEndsWithAKilledLeader` and `daemonOfAnEndedCommandEndsWithAKilledLeader` stop the watchdog
until the JVM has died. Both failed without the fix.

**Cost.** One more shell process, and the start of a small JVM between the grant and the command.
