# Starts that neither ended nor failed

**Found by** an independent tester (a model); the unreadable file was known from [../experiments/data-directory-faults.md](../experiments/data-directory-faults.md).

| How it showed | Cause | Fix |
|---|---|---|
| On a full tmpfs, the node rewrote its log forever and blamed its data disk. | A watermark that could not be written counted as a storage failure. | The node warns and runs without one. It deletes the old watermark only after the new manifest is durable, because that watermark may prove the disk old. |
| On a full disk, a starting node ignored SIGTERM. | The signal was handled only after the start. | It cancels the start between attempts. The exit code is 0, and no shutdown record is written. |
| A file that could not be opened was retried forever. | Java does not tell a bad inode from the descriptor limit. | The first start fails and names the file. A running node, which may lack descriptors, exits after 20 attempts. |

Treating an unopenable file as damage was rejected: a wrong owner or a shortage of descriptors would then cost the node its state.

**Tests.** `FailingStartTest` and `MappedWatermarkStoreTest.runsWithoutAWatermarkOnAFullFileSystem`.

**Cost.** After a run without a watermark, a crash needs recovery.
