# `restore --all --lock-wait` failed half way

**Symptom.** With `--lock-wait 5m` and one backup that knew a lease of an hour, the command restored the larger namespaces and exited with 4. Its remedy, `--skip-existing`, failed again without naming the namespace.

**Cause.** Each restore compared the statement with its own file, so the check ran after earlier namespaces had been created.

**Fix.** The command checks all files that it will restore first, and the error names the file. A wait that a deleted name has left is still checked only by its own restore.
The test is `LockWaitCommandsTest.restoreOfAllRefusesAWaitBelowTheTtlOfAnyBackupBeforeItCreatesAnything`.
