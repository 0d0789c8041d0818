# One new random draw failed five scripted tests

The health model's tick got a random interval. That consumed values of each node's random generator, so every scripted test ran with other latencies, and five of them failed.
Reverting the draw would have passed them again. Running each with many seeds showed five separate causes, none of them in that change.

| Test | Failing seeds | Cause | Outcome |
|---|---|---|---|
| `downloadsOfSeveralGroupsShareTheFreeSpace` | 2 of 24 | A node measured its disk on another thread while its replicas started. Until then the disk counted as unlimited, so all downloads began. | The start measures first. 100 of 100 seeds pass. |
| `listOfSingleKeysDelaysScatteredWritesOnlyForALimitedTime` | Not counted | A write whose timeout passed while it waited for a list was refused with "requests wait for the event loop". | The refusal names what blocked the queue. A first fix left the refusal to the dispatcher, which then executed late requests once it was unblocked; `RequestQueueTest` caught that. |
| `deletionFreesAnOvercommittedGroupAfterAnyMemberFails` | 3 of 46 | See below. | **Open,** with a test that fails on 10 of 10 seeds. |
| `newGroupHasThePreviousLevelAlthoughItsPrimaryCannotReachAMember` | 6 of 24 | The test cut a fixed link. In the traced seed the catalog's primary was at one end, and it must reach every member of a new group. | The test cuts a link between two other nodes. 16 of 16 pass. |
| `largeGroupsAreSpread` | 10 of 24 | The test expected 3 GiB on each node, at a mean of about 3.2. The balancer equalizes weights, in which 2 GiB and 14 replicas are as good as 3 GiB and 11. | The test checks the weights, on 8 seeds instead of one. |

## The open one

No member has the disk space for a checkpoint, so the logs fill the heap. The backup with the oldest checkpoint has the longest log, and its window narrows first. The other two go on without it, as designed.
If one of them then fails, the quorum needs that backup, which has no memory for the entries that it missed. So not even a deletion commits, until the failed member returns or a disk has room.

Stopping all writes when the first member is full would close this gap, but then one full disk would stop every group of its node. That is the more common fault, so the rule stays.
This case was [fixed later](backup-without-room-for-deletion.md).
