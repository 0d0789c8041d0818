# An exported `IFS` with digits disabled the watchdog

**Found by** an independent tester (a model), in the fix of [the command's variables](command-loses-shell-variables.md). No release had it.

**Symptom.** After SIGKILL or a pause of `elect`, the command ran beside its successor.

**Cause.** The start script restored `IFS` before `kill -STOP $$`, so the pid was split at its digits. The shell signalled the fragments instead of itself and ran the
command, while the JVM still waited for it to stop and had no watchdog.

**Fix.** The script stops itself, with a quoted pid, before it restores any variable, and exits if that fails.

**Test.** `ElectTest.fieldSeparatorsOfTheCallerDoNotDisableTheWatchdog` failed without the fix.

**Cost.** None.
