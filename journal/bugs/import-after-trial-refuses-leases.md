# After a trial, `import --keep-leases` refuses leases

**Found by** an independent tester, on node processes. **Open;** no fix has been tried.

**Symptom.** etcd had a lease of one hour. After a trial `import`, `namespace delete` and `import --keep-leases` under one name, LeaseGrant failed until an operator stated a lock wait.
The manual recommends such a trial, and says that leases are granted at once.

**Cause.** The name inherits the trial's unstated wait through the deletion, and `NamespaceLifecycle.finishRestore` combines it with the new import's. `--keep-leases` clears only the latter.

**Test**, expected to fail: `ImportTest.importWithKeptLeasesGrantsLeasesAfterATrial`.
