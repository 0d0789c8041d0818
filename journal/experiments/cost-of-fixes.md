# What the fixes of 0.3.0 cost

Each bug's file has its own cost. This file has their sum, against 0.2.0.

## Failover and capacity

Each series ran both versions alternately, three times, on a VM with 32 AMD EPYC cores that ran nothing else:

```sh
bin/viewstamp-test bench capacity --duration 2s --warm-up 10s
bin/viewstamp-test bench forlane-third --warm-up 33 --duration 8 --faults kill,pause --outage 5 --recovery 12
```

| Figure | Series 1: 0.2.0 | ace19dba | Series 2: 0.2.0 | 88eed620 |
|---|---|---|---|---|
| Failover p99 after a kill (ms) | 150, 93, 136 | 156, 143, 119 | 168, 166, 80 | 209, 114, 176 |
| After a pause (ms) | 139, 111, 113 | 404, 411, 464 | 258, 160, 125 | 167, 127, 129 |
| From the killed node's return until all groups are healthy (s) | 9.7, 7.6, 9.1 | 8.3, 9.0, 14.3 | 12.3, 10.0, 7.3 | 14.1, 9.8, 10.1 |
| The worst p99 after that return (ms) | 17, 15, 19 | 23, 29, 30 | 67, 28, 15 | 168, 28, 33 |
| Thousand ops/s at p99 10 ms | 238, 327, 576 | 463, 507, 518 | 243, 137, 339 | 204, 266, 263 |
| Thousand ops/s saturated | 725, 1,352, 1,474 | 1,097, 1,046, 1,227 | 778, 799, 1,400 | 841, 631, 1,085 |
| View changes in `capacity` | 1, 10, 2 | 8, 1, 5 | 0, 2, 11 | 9, 7, 15 |

No run had a violation or an expired session, and no call failed in a fault. In the first four runs of series 2, the host took 1.6 to 6.5 cores at times.

- ace19dba [tolerated single pauses](../bugs/short-pauses-change-views.md). That tripled the failover after a pause and left the view changes, so it was undone.
- The ranges of the failover after a kill and of the capacity overlap, and three runs cannot separate them. The best saturated rate is 17% and 22% below that of
  0.2.0, so a cost of that size is possible.
- A node's return probably disturbs clients more: the p99 is higher in five of six pairs.

A third series, of 62ba6008, recorded no failover figures, because its filter dropped them. The host took up to 2.1 cores in the first pair.

| Figure | 0.2.0 | 62ba6008 |
|---|---|---|
| Thousand ops/s at p99 10 ms | 75, 321, 474 | 48, 444, 218 |
| Thousand ops/s saturated | 622, 1,328, 1,379 | 539, 1,054, 901 |
| View changes in `capacity` | 0, 4, 15 | 5, 13, 5 |

The saturated rate was lower in each pair, by 13%, 21% and 35%.

In a fourth series, of 06c3ace2, the host took up to 15 cores in the first pair and up to 4.4 in the others, so it neither shows nor excludes a cost.
No run had a violation or an expired session, and no call failed in a fault.

| Figure | 0.2.0 | 06c3ace2 |
|---|---|---|
| Failover p99 after a kill (ms) | 379, 178, 128 | 268, 166, 130 |
| After a pause (ms) | 169, 157, 151 | 344, 167, 165 |
| From the killed node's return until all groups are healthy (s) | 13.1, 10.7, 11.4 | 13.4, 12.8, 9.5 |
| The worst p99 after that return (ms) | 98, 68, 14 | 92, 48, 22 |
| Thousand ops/s at p99 10 ms | 91, 174, 356 | 7, 165, 420 |
| Thousand ops/s saturated | 730, 719, 845 | 478, 681, 927 |
| View changes in `capacity` | 2, 12, 16 | 6, 9, 2 |

## Usable memory

One node received keys with values of 1 KiB until it refused them; one run each.

| Heap | Keys in 0.2.0 | In 0.3.0 |
|---|---|---|
| 256 MiB | 160,700 | 129,000 |
| 1 GiB | 693,200 | 692,600 |

## Availability

These waits are new. Each prevents a wrong answer or a crash.

| Situation | Wait |
|---|---|
| A group's members restart while half or more of the nodes are down | [Until more nodes run](../bugs/replaced-majority-serves.md) |
| A restore into a new cluster | [5 minutes for etcd locks](../bugs/lock-outlasts-replacement.md), instead of 60 s |
| The deletion of a namespace with a long lock | That lock's TTL, up to 24 hours |
| A member that the majority needs cannot write a checkpoint | All writes, also sessions and elections, once its memory is used up |
| A member that the majority needs lacks the memory for entries that it missed | [Until another member returns](../bugs/member-without-memory-blocks-view.md) |
| `backup --all` without the catalog's majority | [Until that returns](../bugs/list-misses-growth-behind-partition.md); single namespaces can be backed up |
