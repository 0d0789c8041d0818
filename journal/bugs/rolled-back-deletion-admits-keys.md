# A deletion that is rolled back lets a full node admit new keys

**Found by** a developer (a model), who examined whether such a rollback can end a full node.

**Symptom.** Three full nodes held 1.3 million keys. Transactions deleted them all and then failed. Meanwhile two new values of 500 KB were accepted. No node exited in 17 attempts.

**Cause.** A long deletion runs in slices, and the ledger counted its keys as free before the transaction had ended.

**Fix.** They count as state, instead of as history, until it commits. The same script then stored no new key.

**Test.** `HeapAccountingTest.deletionFreesNoStateWhileItCanBeRolledBack` failed without the fix.

**Cost.** None.
