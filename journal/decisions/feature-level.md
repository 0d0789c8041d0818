# Feature levels

The second release changes log entries, snapshots, replication messages and the assignment of shards. A cluster of the first must
upgrade one node at a time, and that release cannot be changed: it closes a connection on an unknown message, stops a replica on an
unknown entry, and logs a client's unknown fields without executing them.

## Options

| Option | Verdict |
|---|---|
| Each node behaves as its own version | Replicas diverge at the first join of a shard set. |
| An operator's command raises the level | It keeps a downgrade possible for longer, but an upgrade then has a step that can be forgotten. Not built. |
| A log entry raises the level once the group's members support it | Built first. A group of three upgraded nodes could then use no other node, although placement still chose them. One failure would have left it unrepaired, and its nodes could not be downgraded. |
| A log entry raises the level once all nodes support it | Chosen. Until the last node is upgraded, any replica can go anywhere and any node can be downgraded. |

Safety rests on handshakes: the primary needs the level from every member and recent learner, and a replica drops the messages of a
node below its level (`PeerLevels`). Gossip only delays the entry further, and steers placement. A node that is dead for the replacement
timeout does not count, because one lost machine would otherwise withhold the features. Placement skips it if it returns unchanged.

## What the checks found

A differential test loaded both state machines in separate class loaders and gave them the same random logs at level 1, with the new fields
of joins and resignations, small quotas, entries executed in slices, and each version restoring the other's snapshots. The snapshots were
byte-identical after each of 2,284,228 entries in 4,000 logs. One response differs on purpose and is never stored: a seal reports a longer wait,
because ephemeral keys now count as locks.

The scenario `rolling-upgrade` passed at its first run, with no failure among 50,410 operations. That was misleading. The earlier nodes had
logged `unknown replication message type 30` four times, and had each time closed a connection that all their groups share. Admission kept new reads off a
backup at level 1, but the reads and watches of a former primary outlast the view change, and started a backup's read round. At level 1 they now end with the view, and the
scenario also checks the logs.

The fourth run of the scenario left two groups unrepaired for 120 s. We had assumed that a node knows the whole cluster by the time it is a primary.
A wiped node was one within a second of its start, still counted only itself, and raised the level. A replica now waits 5 s after its creation, except in a new group's
first view. If gossip takes longer, a level still rises early, which restricts repair but is safe.

`etcdctl watch` ended with `no leader` when its node of the first release got SIGTERM. That is the first release's own shutdown, so the manual describes a workaround.
