# SIGKILL during a start lost the proof of a current disk

**Found by** independent testers (models).

**How it showed.** With one member absent, a node was killed while it opened its storage. Its next start needed recovery, and all its groups stayed down.

**Cause.** There were two. The witnesses confirm one claim id, which existed only in memory. And the manifest named the new run before the watermark did.

**Fix.** The runtime directory holds the claim id from before the claim, and the new run's watermark from before the manifest. A start
that finds the manifest of a prepared watermark activates it. Activation deletes the claim id, and precedes every replica's start, so no copy
can claim again once a process has resumed. Both files are bound to the boot and the run.

**Tests.** `InterruptedStartTest` kills a start at each of its disk operations. `MappedWatermarkStoreTest` covers the files.

**Cost.** None.
