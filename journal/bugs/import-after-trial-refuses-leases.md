# After a trial, `import --keep-leases` refuses leases

**Found by** an independent tester, on node processes.

**Symptom.** etcd had a lease of one hour. After a trial `import`, `namespace delete` and `import --keep-leases` under one name, LeaseGrant failed until an operator stated a lock wait.
The manual recommends such a trial, and says that leases are granted at once.

**Cause.** The name inherited the trial's unstated wait through the deletion, and `NamespaceLifecycle.finishRestore` combined it with the new import's. `--keep-leases` cleared only the latter.

**Fix.** The catalog's record names the latest import that inherited no wait. If that group was sealed while its wait was unstated, it has granted no lease, and has waited only for holders in etcd.
The next import from etcd assesses those itself, so it drops that wait. Clearing every inherited wait with `--keep-leases` was rejected: the option says nothing of the holders in a lost namespace of that name.

**Cost.** One field in the record. A creation or a restore under the name still inherits the wait.

**Tests.** `TrialImportTest`, `ImportTest.importWithKeptLeasesGrantsLeasesAfterATrial`.
