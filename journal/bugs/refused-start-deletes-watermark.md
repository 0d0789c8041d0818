# A start under a wrong name deleted the node's watermark

**Found by** an independent tester (a model).

**How it showed.** A killed node was started once with another `--name`, and refused. Under its own name it then needed recovery, so its groups stayed down while
another member was absent.

**Cause.** The [fix for shared runtime directories](shared-runtime-directory.md) discards the watermark of another name, and ran before the manifest was read.

**Fix.** `Server.start` checks the manifest's name first.

**Test.** `RefusedStartTest`.

**Cost.** None.
