# Idle etcd watches

## Problem

An etcd client resumes a watch after its last event. After 3 MB of other writes and the death of its node, an idle watch or
lock waiter ended as compacted. etcd does not compact by default, so its clients do not expect that. Native watches get progress
responses and are not affected.

## Options

| Option | Verdict |
|---|---|
| More history | Only moves the limit. |
| Unrequested progress responses | The Go client, jetcd and python-etcd3 pass them to the application, which may index the first event. |
| A summary of all changes per key interval | Costs every put a tree lookup on every replica. |
| **A summary of deletions, and a read for puts** | Chosen. A key's modification revision already records its last put. |

The summary is part of the snapshot, because a rolling restart is when watches resume. Its 64 KiB hold about 400 intervals;
beyond that the closest neighbours merge. The first plan checked the puts while the watch starts, which needed a limit on the size
of the range. Instead the failure carries the summary's answer, and the etcd layer sends an ordinary, sliced range read.

Reading the clients showed one more case. Go and jetcd resume a watch without events *at* the revision of its creation. If that
revision is the put of the watched key, as after "write, then watch", the event is rebuilt from the key.

## What remains

A watch of a range or an absent key can still end as compacted if many similar keys around it were deleted, or if its start
revision deleted one of its keys or put several. A watch of an existing key, which is what a lock waiter has, is exact.
