# A continuous backup ran on without a namespace that it could not read

**Found by** an independent tester (a model). The follower's credential named its namespaces, and another one was created. The follower printed one line, and `restore --all` exited with 0 without that namespace.

**Cause.** The permanent reason of a filtered list was treated like an outage of the catalog.

**Fix.** The follower exits with 3, as `backup --all` does. It first leaves a marker in the directory, with which `restore --all` refuses every time after the last complete list.
The reason is recognized by its text, because the nodes of earlier releases send nothing else.

**Test.** `BackupFollowerTest.unreadableNamespaceEndsTheFollowerAndRefusesARestoreOfAll`.

**Cost.** Until its credential is corrected, such a follower backs up no namespace.
