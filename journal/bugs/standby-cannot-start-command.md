# A standby could not start its command in a deleted directory

**Found by** an independent tester (a model), in the fix of [the escaping daemon](daemon-escapes-watchdog.md). No release had it.

**Symptom.** After a deploy had replaced its working directory, a waiting `elect` exited with 1 when it was elected. Commands also inherited two descriptors.

**Cause.** The JVM that becomes the reaper needs a working directory that exists, and leaves files open across its exec.

**Fix.** It starts in `/` and enters its parent's directory through `/proc`. The reaper closes the descriptors. There is no cost.

**Remains.** That JVM needs the installation's jars. If they were deleted, `elect` resigns and exits with 1 without running the command.

**Tests.** `ElectTest.standbyRunsItsCommandAfterItsDirectoryWasDeleted` and `commandKeepsTheJavaHomeOfTheLauncherAndGetsNoOtherDescriptor`.
