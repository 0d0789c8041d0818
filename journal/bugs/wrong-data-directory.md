# A start with a wrong data directory marks the intact disk as old

**Found by:** An independent tester (a model).

**Symptom.** All nodes started once with an empty `--data-directory` and their usual `--runtime-directory`. With the correct directories, each then recorded
a state loss, and every group waited for `force-recover`.

**Cause.** The empty run replaces the watermark with a higher run number, which `Recovery.replayRun` takes as proof of an old disk.

**Why it is open.** No fix was implemented; two were rejected by reasoning. Ignoring that watermark lets an old disk resume after the empty node has recovered and voted.
Refusing an empty directory beside a watermark stops the documented start of a wiped node. A safe fix must keep the earlier watermark, and revoke it before the new run stores or sends anything.

**Test.** `WrongDataDirectoryTest.intactDiskIsCurrentAfterAStartWithAnEmptyDirectory`, an expected failure.

**Fixed later.** The second idea works once the runtime directory names the [id and the path](../decisions/disk-identity.md) of the data directory: a wiped directory no longer holds the id.
