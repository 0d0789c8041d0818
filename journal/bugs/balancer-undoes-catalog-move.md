# The balancer undoes `namespace move _catalog`

**Found by** an independent tester, on node processes. **Open;** no fix has been tried.

**Symptom.** On five nodes, the command exited with 0 and no warning. Within 40 s the catalog had other members, although the manual says that the balancer leaves it there.

**Cause.** `NamespaceCommands.Move` records chosen nodes only for a valid namespace name.

**Test**, expected to fail: `MoveCommandTest.moveOfTheCatalogRecordsItsNodes`.
