# Power loss on separate machines

`kill -9` keeps the page cache, so only a real loss of unsynced writes tests the syncs.

**Set-up.** Five nodes on five VMs of 2 cores, and the load generator on a sixth. A power loss killed the process without
closing its connections and dropped every unsynced write in the data directory; the runtime directory was deleted before
each restart. The load was `forlane-small` with 5,000 ops/s, 40% writes, 300 workers, 1,200 sessions and 30 namespaces
of 3 and 5 members, for 150 s.

| Time | Fault |
|---|---|
| 15 s | Power loss of one node, for 6 s |
| 35 s | One wall clock jumps 1 h forward, another 3 h back |
| 48 s | Power loss of three nodes, those two among them, for 10 s |
| 85 s | Power loss of all nodes, for 5 s |
| 110 s | Both clocks jump back |
| 120 s | Power loss of all nodes, for 3 s |

| Commit | Seed | Checked operations | Violations | Unknown outcomes | Expired sessions | Operator commands |
|---|---|---|---|---|---|---|
| ab96443 | 71 | 1,447,821 | 0 | 10,303 | 0 | 0 |
| f1c01fd | 72 | 1,328,677 | 0 | 6,032 | 0 | 0 |

Every key was read back at the end. After the last power loss one node's groups had all recovered 13 s after the
restart, 5 s of which were the start of a cold JVM on 2 cores.

The second run used VMs of 4 cores and had one power loss of all nodes. In the first, a node that restarted with its
clock set back wrongly logged that another process had used its name, which is fixed.
