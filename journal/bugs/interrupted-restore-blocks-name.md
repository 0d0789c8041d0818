# A terminated restore blocked its name for 60 s

**Found by** an independent tester (a model). After SIGTERM, the repeated `restore --all --skip-existing` exited with 1, although no list showed the namespace.

**Cause.** The JVM exited without aborting the import. An interrupt of the calling thread would also have cancelled the wait for that abort.

**Fix.** A shutdown hook interrupts the restore and waits for up to 6 s, and the abort runs despite the interrupt. After SIGKILL the name still stays blocked for 60 s, and the refusal names the remedy.

**Test.** `BackupCommandsTest.interruptedRestoreFreesItsName` covers the interrupt. The signal was tried on real processes.

**Cost.** The exit can take 6 s while the catalog is unavailable.

**Second trigger.** Another independent tester (a model) sent SIGTERM while the group was being created, and 3 of 5 names stayed blocked, because an abort needs the group's id. An interrupt just before the request
to finish had the same effect. The restore now waits up to 5 s for that id, and aborts after every interrupt; 0 of 10 names stayed blocked. `InterruptedRestoreTest` covers both.
