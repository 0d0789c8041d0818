# A worker never learned of its shards if their list exceeded the send buffers

**Found by.** An independent tester (a model).

**Symptom.** One worker joined 40,000 shards of a set with a name of 1,000 characters. After 90 s it knew of 12,288, and held the rest without knowing.

**Cause.** A stream of grants that was new or behind sent all grants in one frame, here 40 MB. The node closed the connection after 2 s, because that frame exhausted its send buffers.

**Fix.** The list is sent in pages of about 1 MiB, in the order of the names. If a grant changes meanwhile, the list is sent again after its last page; starting again at once could
starve the later names. Clients of all releases treat each update as an addition, so they need no change.

**Test.** `PausedStreamTest.longListOfGrantsIsSentInPagesAndIncludesGrantsBeforeTheCursor`.

**Cost.** The first update of a stream no longer lists all grants if they exceed 1 MiB.
