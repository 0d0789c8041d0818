# What the root-cause designs of 0.4.0 cost

The package splits and command handlers, the stated lock wait, disk identity, release tickets, the JSON gateway's protocol detection and
the fan-out had been measured only on an overloaded machine. This file compares their sum, 91f71517, with 0.3.0 (af4a3cea).

## Method

Both versions ran alternately, 0.3.0 first, on a VM with 32 AMD EPYC cores that ran nothing else. Each used its own client and load generator.
A run consisted of:

```sh
bin/viewstamp-test bench capacity --system viewstamp      --warm-up 30s --duration 6s
bin/viewstamp-test bench capacity --system viewstamp-etcd --warm-up 30s --duration 6s
bin/viewstamp-test bench forlane-third --warm-up 30s --duration 5s --faults kill --outage 5s --recovery 2s
```

To save time, each `capacity` got SIGTERM once it had logged its saturated step. So it has no rate at p99 10 ms, and **its history was not
checked**. No operation failed in those steps. The host took up to 3 cores in the first pair, which therefore compares nothing.

## Saturated capacity

| API | Figure | 0.3.0 | 91f71517 |
|---|---|---|---|
| Native | Thousand ops/s | 668, 1,024, 1,068 | 888, 967, 1,041 |
| | Stolen cores | 3.0, 0.2, 0.0 | 1.5, 0.3, 0.0 |
| | Server cores | 9.4, 10.0, 9.9 | 9.8, 9.9, 10.0 |
| | Read p99 (ms) | 66, 36, 37 | 45, 39, 36 |
| | Write p99 (ms) | 62, 36, 37 | 45, 41, 36 |
| etcd | Thousand ops/s | 108, 142, 140 | 137, 146, 139 |
| | Stolen cores | 0.2, 0.0, 0.0 | 0.1, 0.0, 0.0 |
| | Server cores | 10.3, 10.6, 10.5 | 10.7, 10.7, 10.8 |
| | Read p99 (ms) | 862, 504, 616 | 370, 348, 481 |
| | Write p99 (ms) | 314, 507, 610 | 370, 352, 479 |

## Failover after a kill

The time budget of the series ended before the third run of 91f71517.

| `forlane-third` | 0.3.0 | 91f71517 |
|---|---|---|
| Failover p99 (ms) | 328, 242, 154 | 251, 312 |
| Namespaces with only a backup on the node, p99 (ms) | 225, 167, 86 | 137, 166 |
| Stolen cores during the fault | 1.9, 0.2, 0.0 | 0.4, 0.0 |
| The worst p99 after the node's return (ms) | 66, 139, 32 | 176, 42 |
| From the return until all groups are healthy (s) | 13.3, 11.7, 10.6 | 17.4, 12.6 |
| Steady read p99 (ms) | 36, 11, 13 | 14, 18 |
| Steady write p99 (ms) | 40, 14, 15 | 17, 21 |
| Steady server cores | 12.5, 12.2, 12.2 | 12.6, 12.8 |
| Stolen cores in the steady period | 2.1, 0.2, 0.0 | 0.6, 0.1 |

No run had a violation, a failed operation, an expired session or a lost grant. The first run of 0.3.0 printed its complete report, but
reached the script's timeout of 115 s before it exited.

## Conclusions

- **Native API: no cost beyond the noise.** The two quiet pairs were 5.6% and 2.5% slower, while the two quiet runs of one version differ by
  4% and 8%. A cost of a few percent is possible.
- **etcd API: no cost at saturation.** The quiet pairs differ by +2.5% and -0.2%. The runs did not record the share of reads that backups forwarded.
  They also leave open whether [kube-apiserver is slower](../decisions/release-tickets.md): its few clients depend on the latency of single calls.
- **Failover: undecided, and possibly worse.** Both values lie within the range of 0.3.0, here and in earlier runs (162-322 ms). But both exceed
  the two quiet runs of 0.3.0, and so do the steady p99, the server cores (by 3-5%) and the time until all groups are healthy.
  Two runs cannot separate that from noise, and no cause was identified. Unlike `capacity`, this workload has watches, sessions and shard sets,
  so the fan-out is the first candidate for a profile. The next series needs at least five pairs, with `--stages`.
