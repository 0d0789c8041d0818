# `restore` refused a namespace that was imported after a deletion

**Found by** an independent tester, on node processes.

**Symptom.** During `backup --follow --all`, `default` got a key, was deleted, and was imported from etcd. `restore --all` then said that the namespace had replaced a lost one, and first suggested the obsolete state.

**Cause.** `GroupLosses` accepted a successor only if one of its keys had a create revision up to the predecessor's last. Imported keys keep etcd's revisions, which were higher.

**Fix.** A key that is 10^11 revisions older than the successor's first full backup counts too. A successor starts at the wall clock in microseconds, so it cannot have created that key.
Trusting a recorded deletion was rejected, because a lost namespace can be deleted and created again.

**Test.** `BackupFollowerTest.successorWithKeysFromAnotherSourceIsRestoredByDefault`.
