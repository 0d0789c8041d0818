# A command did not start in a directory that its user cannot enter

**Found by** an independent tester (a model), in the fix of [the deleted directory](standby-cannot-start-command.md). No release had it.

**Symptom.** After `sudo -u app` in `/root`, `elect` and `shards join` won their grant, and exited with 1 without running the command.

**Cause.** The JVM that becomes the reaper started in `/` and entered the directory again, which needs a permission that inheriting it does not.

**Fix.** That JVM inherits the directory, unless its path no longer resolves and it can be entered through `/proc`. Running the command in `/` after a failure was rejected,
because its relative paths would then name other files. There is no cost.

**Remains.** The command does not start in a directory that is both deleted and inaccessible.

**Test.** `ElectTest.commandRunsInADirectoryThatItsUserCannotEnter`.
