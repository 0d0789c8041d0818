# After an early SIGSTOP, `elect` led without ever starting its command

**Found by** an independent tester (a model), in [the fix of the start handshake](sigcont-starts-unguarded-command.md). All processes were stopped within 3 ms of the fork of the command's shell, and continued parents first. Ten of 12 starts hung, and one exited with 136.

**Cause.** The JVM took the foreign stop for the script's own. It sent its only SIGFPE to a process group that did not exist yet, or to a shell without its trap.

**Fix.** The script sets its process name after its trap, and the JVM waits for a stopped child of that name.

**Failed attempt.** Waiting for a stopped child that leads its session ended the hangs, but 1 to 3 of 12 starts still exited with 136.

**Test.** `ElectTest.commandStartsAfterAStopBeforeItsStartScript`: its first case failed without any fix, and its second with the failed attempt.

**Cost.** None.
