# Downloads beside background work exhaust the heap

**Found by:** An independent tester (a model), and a developer (a model) who upgraded full nodes.

**Symptom.** A node whose checkpoint stalled stayed behind, and exited with `OutOfMemoryError` a minute later. A full node also exited once as it restarted; that cause is inferred from the code, and one run after the fix passed.

**Cause.** A download's chunks queued behind the stalled write. It failed after 15 s and began again, and the queued tasks retained each attempt's chunks and
the state that it had unloaded. A restarted replica could also decode its own checkpoint beside a downloaded one, because it took the size of its file for that of its state.

**Fix.** A replica starts no download while the tasks of its last one are queued. Nor does it while it writes or decodes a checkpoint, unless two states fit. An
undecoded state counts as 25 times its file for that decision.

**Test.** `MemoryPressureTest.memberWithAStalledCheckpointQueuesAtMostOneDownload`. The exit at a restart has no test of its own.

**Cost.** A restarted replica may decode its checkpoint before it downloads a newer one.
