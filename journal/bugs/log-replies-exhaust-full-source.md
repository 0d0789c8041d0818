# A full node exited with OutOfMemoryError when a member returned

**Found by** CI: in `FullNodeCrashTest`, a node with 128 MiB that was the primary of two namespaces exited just after a killed member had restarted. It was the only exit in three runs of CI and 11 longer runs of that test.

**Cause,** inferred, because no heap dump was obtained. In undisturbed runs the live heap after a full collection was at most 88 MiB, so the exit needs a peak of over 30 MiB that no budget counts. A member that returns in a later view
asks for the log in all its groups at once. Each reply had up to 4 MiB and one more entry, whatever the source's free memory, and exists as entries, in the encoding buffer and in the send queue. Each of the two arrays takes whole regions of the heap.
The encoding buffer of a loop also never shrank again.

**Fix.** A reply follows the limit that the chunks of a checkpoint already have: an eighth of the memory that both nodes can spare, and at least 256 KiB. An encoding buffer above 2 MiB is released after its message.

**Cost.** A nearly full source needs up to 16 times as many round trips for the same log.

**Test.** `RecoveryTest.sourceWithoutSpareMemorySendsItsLogInSmallReplies`. `FullNodeCrashTest` is unchanged.
