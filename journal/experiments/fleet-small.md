# `fleet-small` under faults

All runs had an idle VM with 32 AMD EPYC cores: five nodes with 4 cores and three loops each, and 11 cores for the generators and routers. No run had a violation, a failed operation or an expired session.

```sh
bin/viewstamp-test bench fleet-small --warm-up 35 --duration 10 --outage 9 --recovery 12 --faults sick-node,one-way-link,lossy-link,kill,pause
bin/viewstamp-test bench fleet-small --warm-up 35 --duration 10 --outage 9 --recovery 12 --faults sick-node,rolling-restart,sick-node
```

## With the first threshold for starvation

These two runs had [the threshold](../decisions/node-health.md#overloaded-or-starved) of half the usual share, and a trace of slow renewals. The steady p99 was 34 and 37 ms for reads, 45 and 48 for writes, and 59 and 74 for routers.

| Fault | Lost grants | Slowest renewal (ms) | Failover p99 (ms) | Router p99 (ms) |
|---|---|---|---|---|
| Sick node | 0, 0, 0 | 572, 523, over 1,000 | 421, 296, 685 | 402, 711, 499 |
| One-way link | 0 | 767 | 441 | 220 |
| Lossy link | 0 | 87 took over 1,000 | 864 | 174 |
| Kill | 0 | Under 500 | 190 | 106 |
| Pause | 0 | 636 | 379 | 146 |
| Rolling restart | 0 | | | 133 |

The lossy link has the least margin. Its heartbeats arrive after a retransmission, so the node keeps its primaries until the verdict, 2.2 s after the first probe timeout.

## With the final thresholds

The same two commands at 1316f24b, without the trace.

| Fault | Lost grants | Failover p99 (ms) | Router p99 (ms) |
|---|---|---|---|
| Sick node | 0, 0 | 208, 436 | 374, 516 |
| The same, 12 s after a rolling restart | **176** | 842 | 543 |
| One-way link | 0 | 343 | 204 |
| Lossy link | **7** | 841 | 219 |
| Kill | 0 | 226 | 91 |
| Pause | 0 | 206 | 88 |
| Rolling restart | 0 | | 134 |

Both losses are in the cases that had renewals of over a second before. They were not traced. In the first, the node did report its starvation; in the earlier trace of that case, renewals waited 400 to 550 ms for the new primary.
The survivors were then still compiling, and clients had not yet reopened all standby connections, which I take for the cause.

## The steady tail

| Variant | Read p99; write p99 (ms) | Router p99 (ms) | Server cores | Sick node: lost grants; failover p99; router p99 |
|---|---|---|---|---|
| Default, two runs | 68; 79 and 54; 69 | 149 and 100 | 12.9 | See above |
| `-XX:NewSize=384m`, with 1.7 stolen cores | 40; 51 | 63 | 12.6 | 0; 312; 579 |
| **Four loops instead of three** | **18; 23** | 42 | 14.1 | 0; 141; 153 |

Each variant ran once. The default runs are worse than the two of the first section, and than 43; 52 before all these changes. The second had a profiler attached during its warm-up, and 12 view changes. Whether the rest is noise or a regression is not known.

**Profile.** `--stages` gives 23 of the slowest operations' 44 ms to a late loop of the primary, 10 to late generators, and 7 to collector pauses. In 6 s of samples on all nodes, the loops had 29% of their time in `send`, 16% in TLS,
and 19% in the groups' own work. The busiest of the 15 loops had 1.8 times the samples of the idlest, and 1.23 times the mean.

**Roofline.** There are 50,000 operations and 25,000 renewals a second. A bare server with TLS, the packets between nodes and the WAL needs about 40 µs for each, or 3 cores; the nodes use 12.9. The loops are about 80% busy on average, so the busiest
is nearly saturated, and its queue is the tail. That explains the fourth loop's gain. It is not the default, because it takes the core that the compiler needs after a start, and one run does not settle that.

**Routers.** One change is 5,000 writes, or about 50 ms of CPU time, which the members' loops share with all other work; the median delay is 14 to 20 ms. In a fault, a third of the routers must also find the failure and reopen their streams, which takes
at least the 80 ms of a ping. The attempts were [the delivery window](fan-out.md#busy-loops), the notices of sick members, and the fourth loop. Kills and pauses now meet 100 ms, in one run each.
