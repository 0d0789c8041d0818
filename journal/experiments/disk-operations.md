# Ordinary operations on data directories

An independent tester (a model) ran real processes on loopback. In the random runs, a Java client wrote keys, held elections and owned shards, and checked its acknowledged writes, its tokens and its shard owners.

| Experiment | Result |
|---|---|
| One operation after another on 3 or 5 nodes, some in a mix with 0.3.0: rename, copy, restore an old copy, wipe, delete `disk-id`, pause, restart all; with SIGTERM or SIGKILL, and at random a new address or runtime directory | No violation, and the cluster became ready after each |
| Growth from one node to five, then wipes, and a reboot of all nodes to new addresses | Served. While the only other node of two is down, a restart of the first waits for `confirm-restart`, as stated. |
| A superseded disk takes its name back, with an intact watermark, while the only other holder of the last write is down | Refused until that node returned |
| Set-aside replicas across a reboot, 180 MB of other writes, the deletion of the namespace and the removal of their node | Each export had the same revision, key count and size. |
| Automatic removal of a dead, a paused and a drained node; their return, also empty or at a new address | As documented |
| All nodes start once without their volumes, or on the copies from before a move | Two bugs: [volumes](../bugs/start-without-volumes.md), [copies](../bugs/old-copy-at-another-path.md) |
| Two of three nodes start on a wrong path with the default runtime directory | Not refused. With the right paths again, the groups wait for `force-recover`. |
| Empty nodes start with the names of all three running nodes, at other addresses | Running nodes exit, and the groups need `force-recover` once the empty ones are stopped. 0.3.0 also exits. Refusing the newcomer while the holder still answers was not tried. |
