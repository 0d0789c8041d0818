# A log transfer on a slow link discarded every reply

**Found by** the simulator's phase `SLOW_LOG_TRANSFER`: seed 640031797 at commit 1a727323, and seed 650002201 at f1b1e08b.

**How it showed.** A group had no primary after 90 s, although the missing 4 MiB of log needed 18 s and 11 s.

**Cause.** A transfer accepted only replies with its own id. After one restart of the transfer, its reply was queued behind that of the earlier one.
Receiving the earlier reply paused the slow node for about half a second, so the failure detector reported it or its source. That changed the view or
ended the transfer, and the next transfer queued a further reply. Each reply thus arrived too late, and made the next one too late.

**Fix.** A transfer uses the committed entries in its source's replies to earlier transfers, up to its own target. Committed entries are the same in every view.
A backup also takes the rest of the log from a repeated StartView, which does not wait behind the duplicates. The messages are unchanged.

With only this change applied to those commits, both seeds ran as before until the first reply, and had a primary after 19 s and 11 s.

**Uncommitted entries** were still discarded, because a later view can replace them. Only a scripted test showed that. A replica in a view change now keeps
them in `ReceivedEntries`, and asks its next source for the SHA-256 digest of that range. If the digests are equal, it stages them as if that source had sent them.
Otherwise it fetches them again. Only nodes with feature level 3 are asked, so the cycle remains with a source of an earlier release.

The first version kept only fetched entries. Two members could then fetch the same entries from each other in turn, so a replica also offers its own uncommitted log, from 512 KiB on.

**Tests.** In `SlowDeviceTest`, `viewChangeEndsAlthoughEachLargeReplyArrivesInALaterView` and `backupJoinsAViewAfterTheFirstOfSeveralQueuedReplies` failed before.
`viewChangeEndsAlthoughLargeUncommittedEntriesArriveInALaterView` and `viewChangeEndsAlthoughTheReceiverOfEachLargeReplyBecomesThePrimary` fail without the digests.

**Cost.** A transfer that has used an earlier reply can have several requests outstanding, and then receives some entries twice.
A digest costs a round trip, and both ends hash about 4 MiB at most for it.
