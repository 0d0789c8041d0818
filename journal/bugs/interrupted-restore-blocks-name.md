# A terminated restore blocked its name for 60 s

**Found by** an independent tester (a model). After SIGTERM, the repeated `restore --all --skip-existing` exited with 1, although no list showed the namespace.

**Cause.** The JVM exited without aborting the import. An interrupt of the calling thread would also have cancelled the wait for that abort.

**Fix.** A shutdown hook interrupts the restore and waits for up to 6 s, and the abort runs despite the interrupt. After SIGKILL the name still stays blocked for 60 s, and the refusal names the remedy.

**Test.** `BackupCommandsTest.interruptedRestoreFreesItsName` covers the interrupt. The signal was tried on real processes.

**Cost.** The exit can take 6 s while the catalog is unavailable.
