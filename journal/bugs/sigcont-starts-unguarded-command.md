# SIGCONT started a command without its watchdog

**Found by** an independent tester (a model). Release 0.2.0 has the same handshake.

**Symptom.** `elect` was paused while it started its command, and all its processes then got SIGCONT. After a later kill or revocation, the command ran beside its successor. `shards join` shares the code.

**Cause.** The start script stopped itself until the watchdog was in place, so any SIGCONT started the command. The JVM then waited for a stopped child until the command exited, and supervised nothing.

**Fix.** The script stops again until it has received SIGFPE, which the JVM sends after the watchdog has its first deadline. bash cannot trap a signal that it inherits as ignored;
the JVM that launches the reaper handles and unblocks this one. Service managers may send SIGUSR2, which it handles too.

**Rejected.** A file needs a writable directory. The JDK passes only three descriptors to a child, so a pipe would need `/proc/PID/fd`, which a JVM with file capabilities does not expose.

**Remains,** by reading. If a foreign SIGCONT wakes the script and both signals of the JVM arrive between its test and its `kill`, it stays stopped until the next SIGCONT. It is supervised then.

**Test.** `ElectTest.continueSignalDoesNotStartAnUnguardedCommand` failed without the fix.

**Cost.** One signal per start. A foreign SIGSTOP in the milliseconds before the script's `trap` needed [a further fix](early-stop-hangs-command-start.md).
