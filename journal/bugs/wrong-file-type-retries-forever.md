# A start retries forever if `damaged` is a file or `watermark` is a directory

**Found by:** An independent tester (a model), as a lead.

**Symptom.** The node neither started nor exited.

**Cause.** Both cases threw an ordinary `IOException`, which a node retries as it does for a full disk.

**Fix.** Both throw `StorageRefusedException` with the path. A real node then exited with code 1 after about a second.

**Test.** `LocalStorageTest.refusesToStartIfTheDamagedDirectoryIsAFile` and `refusesToStartIfAWatermarkFileIsADirectory`.

**Cost.** None.
