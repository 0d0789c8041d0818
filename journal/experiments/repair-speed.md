# Repairing many small replicas

**Problem.** Fifty seconds after a node with about 1,000 small replicas died, only 324 groups had been repaired.

**Cause.** The permits limited it, not the transfers. A request for a permit carries a limit that makes a node refuse once it is more loaded than the next candidate. Among equally
loaded nodes, each therefore admits about one replica, and each refusal keeps the planner from that node for 750 ms. A node also admitted only four replicas at a time, whatever their size.

**Changes.** The limit has slack of half of what each node will still receive, which shrinks to nothing as the repair ends. Eight replicas of up to 1 MiB count as one move.

Five nodes and a client shared four cores of a busy machine. They had 1,670 namespaces with one key, and the killed node had 1,003 replicas. Each row is one run.

| Variant | From the first move | Replicas per second |
|---|---|---|
| Neither change | 232 remained after about 30 s | 26 |
| Only the small moves | 185 remained after about 29 s | 28 |
| Only the slack | All in 23.0 s | 44 |
| **Both** | **All in 8.9 s** | 113 |
| Not kept: both, and 16 instead of 8 concurrent moves per planner | All in 6.5 s | 154 |

The final replica counts differed by at most 2. The last row is faster than needed, and takes more from the clients.

**The cost for clients is not settled.** One client put 50 values per second. Its median was 2-4 ms before the repair. With both changes, the medians of 2 s during the repair were 2-19 ms,
and one put took 549 ms; a build ran on the same cores at that time. In the last row the medians were 8-9 ms and the maximum 148 ms, and without the changes 2-5 ms and 76 ms.
The repair has not been measured under full load on separate cores.
