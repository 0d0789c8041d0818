# `restore --all` did not fit on the nodes that had held its backup

**Found by** an independent tester (a model). Six nodes were 75% full with twelve small namespaces and a large one. After a backup and the deletion of all, the large one could not be restored.

**Cause.** Namespaces were restored in the order of their names. The small ones spread over all nodes, and left none with enough room.

**Fix.** The largest backup is restored first. This is a heuristic: a cluster that was nearly full can still need another node.

**Test.** `BackupCommandsTest.restoreOfAllBeginsWithTheLargestBackup` failed without the fix.

**Cost.** The command's output has another order.
