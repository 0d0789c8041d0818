# The watchdog ended silently

**Found by** an independent tester (a model).

**Symptom.** After SIGTERM to all processes, as systemd sends it, `elect` failed at its next renewal and killed a command that was still
shutting down. If `elect` was killed first, the command ran beside its successor. With an exported `SHELLOPTS` the watchdog killed nothing.

**Cause.** The script had no trap, and nothing replaced it. It inherited the launcher's `errexit` and exited at its first failing `read`.

**Fix.** The watchdog ignores the signals that tools send, and its environment is only `PATH`. The JVM starts a new one at its next poll,
within 20 ms, if it has died, and kills the tree at once if it dies while the tree is being ended. The JUnit extension's supervisor, which had
the same exposure to `SHELLOPTS`, runs with `bash -p`; that change has no test.

**Remains.** If the JVM and the watchdog both get SIGKILL within 20 ms, no process is left to end the command. [The kernel now ends its process group](command-outlives-killed-watchdog.md).

**Tests.** `ElectTest.terminationSignalToAllProcessesLeavesTheTreeGuarded`, `killedWatchdogIsReplaced` and
`shellOptionsOfTheCallerDoNotDisableTheWatchdog` failed without the fix.

**Cost.** None.
