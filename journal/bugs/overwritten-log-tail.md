# With `--trust-disk`, an overwritten end of the log lost a write

**Found by** an independent tester (a model).

**How it showed.** After a power loss, 8 KiB at the end of one log were overwritten. That node resumed and formed a quorum with a member that lacked the
last write, which was lost.

**Cause.** The [earlier fix](damaged-last-frame.md) wrote its further frame into the adjacent block, so one damaged extent covered both.

**Fix.** With the option, each frame's sequence is synced to the file `synced` before the frame is reported (`SyncMarker`). A log that ends before it is
corrupt, and a damaged file makes the disk unverified. Without the file, as in a directory of an earlier release, the other checks apply as before.
Looking for garbage after the last frame was rejected, because it misses zeros and recycled segments.

**Test.** `LogCompletenessTest.trustedDiskRevealsThatTheEndOfItsLogWasOverwritten`.

**Cost.** Two syncs per frame with the option, instead of one more per batch.
