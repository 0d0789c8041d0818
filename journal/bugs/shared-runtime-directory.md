# Nodes that shared a runtime directory marked intact disks as lost

**Found by** an independent tester (a model).

**How it showed.** Three nodes with one `--runtime-directory` were restarted. Two recorded a loss of state, and every group needed a forced recovery.

**Cause.** The watermark names no node, so another node's watermark passed as proof of a later run.

**Fix.** A node locks its runtime directory, and a second one refuses to start. An empty file names the owner, and the watermark of a
previous owner is discarded. The watermark's name and format stay, so an upgraded node keeps its proof.

**Test.** `MappedWatermarkStoreTest`.

**Cost.** Nodes on one machine that share the option need a directory each before they upgrade.
