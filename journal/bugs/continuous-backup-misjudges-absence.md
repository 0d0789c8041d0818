# A continuous backup misjudged when a namespace did not exist

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A namespace is deleted and created again, and the logs of the first expire or are lost | `restore --all --at-time` skipped it as absent at a time when it had keys | A log stored only the end of the absence before it | It stores both ends, so that time is refused |
| A namespace is created while the follower is stopped | `restore --all --at-time` refused every earlier time | The time of the last list of namespaces was only in memory | The directory stores it |
| A namespace is deleted before its first full backup | `restore --all` was refused until an operator removed the empty history | Nothing deleted that directory | The follower does |

The first two were found on real processes, and the third by reading. `ContinuousBackupTest` has a case for each.

The keys themselves were right. During 12,318 writes with leases, transactions and range deletions, 9 kills of the follower and 3 of the primary, 12 restores to a revision
equalled independent reads at that revision. 8 restores to a time had no later write, and lacked at most 0.71 s.
