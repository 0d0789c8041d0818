# Continuous backups

## Problem

A backup was one revision. Between two of them an operator could lose hours, and a prefix that was deleted by mistake could not be brought back with its latest values.
A restore also reset a quota of 5 MB to 256 MiB.

## Where the changes come from

| Option | Result |
|---|---|
| Ship the replicated log from a node | Exact, but a restore must then execute entries of every feature level, including sessions and grants that it must drop afterwards. Not built. |
| **A client with a watch of all keys** | Chosen. It needs no server change and only the read right, and the watch already resumes across failovers. A put with a session is stored as a deletion. |

## Time

Revisions have no timestamps, and adding them would change execution for every write.

The first design stamped each event with the time of its receipt. That is wrong whenever the watch lags: after a restart of the follower, an hour of changes gets one time. It needs a flag for
"the watch was current", which the client cannot know during a silent partition.

A **mark** is instead a linearizable read of the revision, with the clock before and after it. It is right whatever the watch does. A restore to a time takes the last mark that ended by then, so it never contains a later write.
If that mark is older than 2 s and the next one differs, the restore is refused with both revisions. The same read shows a changed settings version and a replaced group.
The cost is one read per second and idle namespace.

Marks are also the commit points: the follower appends events up to the mark's revision, and leaves later ones in its queue. So a log never ends inside a revision, however large that is.

## Telling a crash from damage

A log that ends at its first bad checksum would turn a flipped bit or a truncated copy into a silently older restore. A manifest beside the logs can be copied at another moment than they are.
So each log's header, which lies in one sector, has its committed length, and is overwritten after the data is synced. Bytes beyond it are ignored, and anything wrong before it is refused.
A flag in the header says that a successor exists, which detects the loss of the last file. An idle namespace only overwrites its header, without a sync, so its log does not grow.

## Full backups

Merging the log into the last full backup locally would put no load on the cluster, but would carry a damaged file forward for ever. Full backups therefore come from the cluster, at the
revision where a new log starts, while the follower continues. One is due when the log outgrows the last, which at most doubles the traffic.

A follower that was pointed at a new, empty cluster would see every namespace as deleted or replaced, and let the history expire. The directory therefore stores the cluster id, and the last files of a history never expire.
