# A start at the path before a move marked the moved directory as old

**Found by** an independent tester (a model), on real processes.

**Symptom.** The data directories were copied to new paths, and used there. Then all nodes started once with the earlier paths, as after a rollback of their configuration. They rightly served nothing.
But with the new paths again, every group waited for `force-recover`.

**Cause.** A copy has the [id](../decisions/disk-identity.md) of its original, so it was accepted. Its run replaced the watermark, which then proved the current directory old.

**Fix.** A directory that the watermark proves old is refused while another path still holds the id. A current copy is accepted as before, so a move needs no further step.

**Test.** `WrongDataDirectoryTest.oldCopyIsRefusedWhileItsOriginalExists`.
