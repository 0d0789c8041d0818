# Where the time goes in `forlane`

## Release 0.4.0

8a19ea18 ran the brief's load with TLS on 60 machines of 4 cores in three zones, driven by `bench forlane --part I/14` on 14 more. Each row is one run. The hosts were noisy:
they took 0.2 to 0.4 cores from the median node, and up to 2.4. Traffic passes through a user-space tunnel, and the least round trip is 2 ms. No answer was wrong in 133 million operations.

| Phase | Measured | Limit, and how it was counted |
|---|---|---|
| Steady, 145,000 ops/s | Typical read 10-13 ms and write 12-16 ms; p99 54-122 ms in four windows | 4 and 5 ms: two round trips, and a sync |
| Three times that load for 35 s | Typical read 26 ms; p99 1.0 s. No failure or lost grant, and normal afterwards. | The same |
| Kill of the busiest namespace's primary | Failover p99 1,212 ms. The view changed after about 0.4 s. | About 15 ms: a closed connection, and six round trips |
| Pause of another busy node | 207 ms | About 80 ms: that, and the detector's floor of 62 ms |
| Partition of a zone for 20 s | 598 ms. Then the busiest namespace (9,200 ops/s) failed 16,490 calls, and one grant was lost. | The same |
| Power loss of all nodes | Full goodput 20 s after the launch; 3,668 of 4,000 grants ended, and no session | About 3 s: 2 s to start and read the log, and 1 s of handshakes on all cores |

| After the power loss, seconds since the launch | Half | 90% | Last |
|---|---|---|---|
| Nodes have read their logs | 2.0 | 3.1 | 6.6 |
| Groups have a normal member | 4.4 | 6.1 | 11.6 |
| Nodes have all replicas normal | 6.7 | 11.2 | 11.6 |

| Cores of the median node, of 4 | Server process | Other: presumably the tunnel and the kernel's networking | Waiting for the disk | Idle | Stolen |
|---|---|---|---|---|---|
| Steady | 0.60: loops 0.47, WAL 0.06 | 1.1 | 0.2 | 1.8 | 0.2 |
| Three times the load | 0.78 | 1.25 | 0.2 | 1.5 | 0.2 |

- **Steady state pays for packets, not for work.** Three times the load takes 1.3 times the CPU, and most of a node's busy time is outside its server process. The servers use 255 µs per operation; packets and the WAL need about 33 on five nodes.
- **A restart is busy, and has a tail.** The median node used 3.3 cores for 16 s, 1.3 of them compiling. Of the 30 last groups, 17 had a member on the one slowest machine, and a group recovery waits for all members.
  The nodes accepted about 350,000 connections for 93,000 that clients hold. The generators' loops were up to 8 s late, so part of the last 8 s is theirs; give them more loops.
- **The zone's partition:** one of the busiest namespace's two remaining members had lost 2.4 cores to its host, and was declared sick. Five seconds later it became the primary.
- The balancer moved 29 primaries in 45 s without a fault.

On one machine, `fleet-small` needs 11.1 server cores for 50,000 ops/s at a p99 of 47-57 ms. A kill (p99 330 ms), a pause (278 ms) and three times the load cost no grant in one run.

`fleet`, on 30 machines ([its table](where-the-time-goes.md)), saturated at 208,000 of 300,000 ops/s and lost 30,000 grants a second. A node needed 3.3 cores against a limit of 1.5.
