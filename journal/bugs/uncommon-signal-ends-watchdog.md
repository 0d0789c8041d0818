# An uncommon signal ended the watchdog

**Found by** an independent tester (a model).

**Symptom.** SIGPWR or SIGRTMIN+3 went to all processes of `elect`. A command that handled the signal ran beside its successor for 6 to 7 s.

**Cause.** [The earlier fix](watchdog-ends-silently.md) ignored a list of ten signals. Any other ended the JVM, the reaper and the watchdog together.

**Fix.** The watchdog ignores every signal that a shell can ignore, except SIGCHLD. The reaper handles more of them too.

**Remains.** SIGKILL, and signals 32 and 33, which the C library reserves.

**Test.** `ElectTest.uncommonSignalsDoNotEndTheWatchdog` failed without the fix.

**Cost.** None.
