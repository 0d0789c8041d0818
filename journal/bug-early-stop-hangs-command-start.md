# After an early SIGSTOP, `elect` led without ever starting its command

**Found by** an independent tester (a model), in [the fix of the start handshake](bug-sigcont-starts-unguarded-command.md). All processes were stopped within 3 ms of the fork of the command's shell, and continued parents first. Ten of 12 starts hung.

**Cause.** The JVM took the foreign stop for the script's own, and sent its only SIGFPE to a process group that did not exist yet.

**Fix.** It waits for a stopped child that leads its session.

**Test.** `ElectTest.commandStartsAfterAStopBeforeItsSessionExists` failed without the fix. In the tester's script 11 of 12 starts now run, and one meets the limit below.

**Limit.** A stop between `setsid` and the script's `trap` still ends `elect` with exit code 136, before the command runs. The signal masks in `/proc` could reveal that case, but wherever they are missing every start would then hang.
