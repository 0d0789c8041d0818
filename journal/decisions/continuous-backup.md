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

## Settings of shard sets

Replaying operators' commands after the restore does not work: a resize or a pin needs the set and the worker to exist, and a worker could join with its old count first. So the sets are imported with the keys, before
the activation, in the state that a set has when all its workers have left. A worker's id is an op-number, so each entry imports one worker. A set that was never resized, pinned or drained is not stored: its workers' joins define it.

## Measurements

One run on a busy 32-core machine (load 34-57), with `viewstamp dev` and one follower. The lag is the age of the oldest acknowledged write that the log's header did not cover, sampled every 20 ms for 15 s.

| Writes | Lag p50 | p99 | Maximum |
|---|---|---|---|
| 100/s of 100 B | 97 ms | 198 ms | 203 ms |
| 10,000/s of 400 B | 109 ms | 212 ms | 216 ms |
| 200/s of 100 KB, with a full backup of 62 MB every 3 s | 60 ms | 403 ms | 482 ms |

The lag is the commit interval of 200 ms. The restore of the final 79,507 keys took 3.6 s, and listed the same keys and values as the source. Thousands of namespaces are not measured.
