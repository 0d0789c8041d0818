# `restore --all` reported that nothing was applied after restoring some namespaces

**Found by** an independent tester (a model). The command exited with 3, and its repetition refused the names that it had
restored.

**Cause.** The exit code was that of the last request.

**Fix.** Any failure after the first namespace exits with 4, and `--skip-existing` continues. Skipping is not the default, because
the empty `default` of a new cluster would then silently stay empty.

**Tests.** `BackupCommandsTest.partialRestoreOfAllReportsAnUnknownOutcomeAndCanContinue`.

**The first fix also skipped a namespace that was being deleted,** as an independent tester (a model) found. A name is now skipped only
if it answers a read (`namespaceThatIsBeingDeletedIsSkippedByBackupButNotByRestore`).
