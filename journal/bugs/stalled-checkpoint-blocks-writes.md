# One member's stalled checkpoint stops all puts

**Found by:** An independent tester (a model).

**Symptom.** While the checkpoint of one backup stalled, overwrites in that node's namespaces timed out, although a majority was healthy.

**Cause.** Only a checkpoint frees a log, so the node's window closed. Primaries waited for that window without a bound, unless the node lacked disk space.

**Fix.** A node also reports `cannot_free_log` when its window has been closed for 3 s and its logs exceed their limit, whatever keeps the checkpoint from
ending. It then drops entries and transfers its primaries, as a node with a full disk does.

A backup accepts an entry that the quorum needs even beyond its memory. A primary therefore ignores the window only while a majority of other members has
acknowledged every committed entry; before, it sufficed that they were reachable.

**Test.** `MemoryPressureTest.memberWithAStalledCheckpoint...`.

**Cost.** Puts above 16 KiB still wait for about 3 s once. The group tolerates one failure fewer until the checkpoint has ended and the member has caught up.
