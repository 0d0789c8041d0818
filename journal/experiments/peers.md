# Comparison with ZooKeeper, etcd and the baseline

**Problem.** The targets are ratios to the best peer, and the only figures for the peers came from shared machines.

**Method.** One otherwise idle 32-core VM ran `baseline` (42d2e6b) and then six benchmarks of 8567b0f, three times over.
Each was `bin/viewstamp-test bench WORKLOAD --system SYSTEM --duration 2s --warm-up 15s`. The host had other tenants: the
VM's CPUs waited 34 s during the first baseline run of 56 s, 5 s during each of the others, and 31 to 35 s during each
round of 8567b0f (about 325 s). The [second comparison](#second-comparison) replaced these figures in the docs.

## Against the baseline

| `capacity`, rounds 1 to 3 | `baseline` | 8567b0f | Ratio of medians |
|---|---|---|---|
| ops/s at p99 10 ms | 59,905; 151,329; 104,754 | 83,958; 121,028; 172,759 | 1.16 |
| ops/s saturated | 535,970; 1,099,232; 939,668 | 928,179; 1,127,046; 1,116,917 | 1.19 |
| Server cores at the rate of the first row | 8.0; 10.0; 9.0 | 5.2; 5.1; 5.7 | 0.58 |

The ranges of both rates overlap, and the baseline's worst run was the contended one, so no gain in rate is established.
The saving in CPU time is. It includes the benchmark's change from 4 event loops per node to the default of 3.

## Weaknesses of the measurement

- **The search capped ZooKeeper.** Its upper bound is 1.1 times the saturated rate, and ZooKeeper passed every step in
  four of six runs. A closed loop with 16,384 pending operations is evidently not its peak; its servers used only 8 of
  12 cores. The search should raise the bound while steps pass.
- **The peers saturate lower than with an earlier, separate client,** which reached 120,000 ops/s on ZooKeeper and 93,000
  on four etcd clusters. The cause is not known. ZooKeeper's own client used up to 9.6 of the 20 generator cores.
- **ZooKeeper was read through its leader too,** and the checker reported 5 and 9 violations in rounds 1 and 3 of
  `capacity-single`. See the next section.
- **Steps of 2 s make the p99 noisy.** One collector pause can fail a step and cap the bisection, which probably explains
  why Viewstamp's rate at the limit varies twofold and its saturated rate by a fifth.
- One etcd cluster, and etcd on `capacity-single`, were not measured.

## Stale reads on ZooKeeper's leader

The first driver connected to all three servers and assumed that `sync` followed by a read is linearizable. The checker was
right to object. Every violation that was inspected is a stale read, invoked 2 µs to 0.8 ms after the completion of an
operation that it should have seen, and within a run all stale readers were connected to one server.

In 3.9.6, a follower's `sync` waits for the leader's reply, which follows the pending commits. The leader's own
`CommitProcessor` has `matchSyncs=false` and passes a `sync` at once, and `Leader.tryToCommit` sends a commit to the followers
before the leader applies it. A follower's client can therefore see a write that the leader's next reader misses.

`bench capacity-single --system zookeeper --duration 2s --warm-up 15s` on one 8-core VM:

| Clients connected to | Runs | Runs with violations | Violations per run |
|---|---|---|---|
| All servers | 9 | 9 | 2 to 21 |
| The followers (the driver now) | 8 | 0 | 0 |
| The leader | 3 | 0 | 0 |

The leader alone is consistent too, because no client then sees a follower that is ahead of it, but it would put all reads
on one server. The median saturated rate was 20,800 ops/s through the followers (17,600 to 25,100) and 26,700 through all
servers (13,900 to 39,100; eight runs each). The change probably costs ZooKeeper throughput, so the earlier figures favor it.

## Earlier attempt

The same command on a VM whose load average was 30 to 200 gave far lower rates, and
overstated the ratio there (11x to 14x):

| System | ops/s at p99 10 ms | ops/s saturated |
|---|---|---|
| `viewstamp-etcd` | 3,956; 4,273; 13,363 | 96,057; 118,629; 144,947 |
| `etcd-sharded` | 288; 342; 1,085 | 45,728; 27,840; 61,734 |
| `etcd` | 158; 0; 1,182 | 36,522; 23,826; 13,069 |

## Raw results

Each line has the workload, system, exit code and wall time. `cap`, `sat` and `core` are the rates at the limit, saturated,
and saturated per core. `srv` and `gen` are server and generator cores at `cap`. `vc`, `viol` and `n` count view changes,
violations and checked operations. `S:` gives server cores, generator cores and errors when saturated. Each step follows
as `OFFERED_RATE:READ_P99_MS/WRITE_P99_MS`; no step had an error.

`baseline`, rounds 1 to 3:

```
capacity viewstamp rc=0 56s cap=59905 sat=535970 core=44664 srv=8.034 gen=3.48 vc=0 viol=0 n=10986437 S:10.3/5.8/e0 294365:69.3/72.3 147495:37/39.3 73471:20/23.3 36770:7.22/9.7 55083:8.19/9.04 64374:18.8/21.4 59905:2.29/3.92 61991:14.4/19.4
capacity viewstamp rc=0 56s cap=151329 sat=1099232 core=91603 srv=10.004 gen=5.665 vc=0 viol=0 n=21724109 S:11.0/8.0/e0 604340:34.7/37.5 302258:23.1/25.6 151329:5.98/7.28 226568:14.8/16.7 188900:19.3/21.2 169966:13.4/14.6 160487:18/19.6 155454:16/16.4
capacity viewstamp rc=0 54s cap=104754 sat=939668 core=78306 srv=8.984 gen=4.505 vc=0 viol=0 n=17820987 S:10.9/7.9/e0 517204:35.1/37.5 258931:21.1/22.9 129286:8.26/10.1 64631:1.93/2.79 96989:4.59/4.86 112972:5.58/15.8 104754:5.61/8.1 108632:10.7/12.4
```

8567b0f, rounds 1 to 3:

```
capacity viewstamp rc=0 58s cap=83958 sat=928179 core=77348 srv=5.24 gen=3.96 vc=0 viol=0 n=17454741 S:9.5/7.3/e0 511188:43.3/35.2 254988:22/19.7 128210:15.2/12.6 63897:6.47/5.19 95577:11.7/5.68 79463:4.13/3.83 87830:12.1/5.03 83958:8.32/4.78 85508:17.9/11.4
capacity zookeeper rc=0 54s cap=21855 sat=51211 core=4268 srv=7.124 gen=4.59 vc=0 viol=0 n=1355676 S:8.1/6.2/e0 27890:48.5/48.4 14112:4.03/4.11 21295:9.77/10 24555:13.3/13.8 22906:28.2/27.8 21855:7.86/7.68
capacity etcd-sharded rc=0 48s cap=9324 sat=56989 core=4749 srv=9.309 gen=1.755 vc=0 viol=0 n=1484719 S:11.6/4.6/e0 31435:64.6/55.3 15727:29.4/22.8 7757:7.88/7.1 11682:14.4/11.8 9847:11.3/9.71 8686:7.89/7.06 9324:9.13/7.29 9476:11.2/9.78
capacity viewstamp-etcd rc=0 53s cap=40791 sat=305111 core=25426 srv=8.559 gen=3.975 vc=0 viol=0 n=4636451 S:11.5/7.8/e0 167600:131/131 83749:20.7/20.5 41868:17.2/14 21021:2.49/3.29 31438:5.67/5.74 36583:4.96/3.99 39416:4.15/4.73 40791:4.62/4.42
capacity-single viewstamp rc=0 63s cap=134766 sat=559753 core=46646 srv=2.89 gen=3.95 vc=0 viol=0 n=11695672 S:2.9/3.0/e0 308219:28.3/28.5 153232:11.5/14.6 76831:7.55/9.76 115378:6.3/8.66 134766:5.39/4.33 144390:15.2/14.6 138836:11.3/5.2
capacity-single zookeeper rc=1 53s cap=55754 sat=52320 core=4360 srv=8.14 gen=9.089 vc=0 viol=5 n=1787069 S:8.4/6.6/e0 28812:5.07/5.37 42860:4.46/4.55 50173:8.09/8.29 53880:4.12/4.24 55754:7.14/7.79

capacity viewstamp rc=0 56s cap=121028 sat=1127046 core=93921 srv=5.14 gen=4.31 vc=0 viol=0 n=21416602 S:9.7/7.0/e0 619063:34.6/31.1 309854:19.8/17.6 155432:21.3/17.1 77508:4.46/4 115979:6.05/5.36 135350:12.8/5.51 125704:15.3/13.4 121028:3.78/3.96
capacity zookeeper rc=0 47s cap=50198 sat=47078 core=3923 srv=7.814 gen=8.644 vc=0 viol=0 n=1788120 S:7.8/5.5/e0 25826:4.1/4.28 38823:5.19/5.24 44879:6.25/6.46 48762:3.59/3.67 50198:6.9/6.98
capacity etcd-sharded rc=0 48s cap=8799 sat=62496 core=5208 srv=9.419 gen=1.64 vc=0 viol=0 n=1488281 S:11.7/4.7/e0 34515:94.5/67.4 17148:24.2/19.1 8581:9.9/9.54 12966:18.4/15.4 10801:19.4/17.6 9768:12.1/10.3 9022:11.6/9.96 8799:9.54/9.1
capacity viewstamp-etcd rc=0 52s cap=36902 sat=317050 core=26421 srv=8.569 gen=3.784 vc=0 viol=0 n=5107634 S:11.6/7.6/e0 174129:38.4/38.3 86938:19.9/20.5 43675:11.9/11.3 21876:6.53/5.91 32726:2.52/3.18 38285:15.6/16.1 35327:7.58/5.11 36902:7.55/5.34
capacity-single viewstamp rc=0 69s cap=93686 sat=558214 core=46518 srv=2.785 gen=3.13 vc=0 viol=0 n=12034455 S:3.0/2.9/e0 306249:30.4/40 153495:13.4/15.9 76717:2.68/3.21 115267:14.5/8.82 95889:11.5/5.08 86616:5.52/7.42 91076:8.98/3.76 93686:9.7/9.08
capacity-single zookeeper rc=0 55s cap=46014 sat=56921 core=4743 srv=7.674 gen=8.139 vc=0 viol=0 n=1879988 S:8.6/6.4/e0 31108:4.21/4.28 46842:11.9/12 39180:4.23/4.25 43263:3.45/3.6 44873:3.32/3.4 46014:3.74/3.85

capacity viewstamp rc=0 55s cap=172759 sat=1116917 core=93076 srv=5.735 gen=5.005 vc=0 viol=0 n=22325191 S:9.6/7.2/e0 613716:29.2/28.1 307210:22.9/20.9 153487:4.58/5.08 230525:14.1/10.6 191596:15/8.05 172759:7.65/5.06 182101:16.8/9.54 177370:14.2/9.44
capacity zookeeper rc=0 46s cap=58454 sat=54809 core=4567 srv=8.129 gen=9.629 vc=0 viol=0 n=1810900 S:8.4/7.0/e0 30219:5.76/6.62 45134:4.46/4.53 52391:6.4/6.56 56680:4.51/4.7 58454:5.36/5.4
capacity etcd-sharded rc=0 50s cap=10788 sat=65959 core=5497 srv=9.514 gen=1.905 vc=0 viol=0 n=1599400 S:11.7/4.7/e0 36075:74.8/58.1 18109:18.2/13.8 9044:8.79/7.54 13575:17.5/14.2 11326:10/8.81 10184:7.76/7.62 10788:9.4/8.91 10951:16.3/13.3
capacity viewstamp-etcd rc=0 52s cap=68615 sat=362099 core=30175 srv=9.419 gen=5.359 vc=0 viol=0 n=6819637 S:11.4/7.4/e0 199377:31.5/33 99793:20.7/18.4 49839:4.46/4.72 74113:13/12.2 62014:9.66/9.67 68615:9.82/9.02 71601:11.4/10.3 70164:16/13.5
capacity-single viewstamp rc=0 65s cap=264416 sat=640375 core=53365 srv=3.1 gen=4.225 vc=0 viol=0 n=14920882 S:3.0/3.0/e0 352098:29.9/32.8 175951:3.78/4.18 264416:7.1/8.13 308397:26/26.8 286728:23.7/25.6 275111:15.1/11.3
capacity-single zookeeper rc=1 53s cap=55543 sat=52126 core=4344 srv=8.029 gen=9.119 vc=0 viol=9 n=1755581 S:8.4/6.5/e0 28557:5.08/5.39 43074:5.82/5.99 50015:9.42/9.22 53790:5.02/5.22 55543:6.69/7.3
```

## Second comparison

The same method at 9561d9b, with the [majority search](capacity.md#the-search), which was also copied into `baseline`, and with
ZooKeeper read through its followers. A JVM touched 100 GB of the VM's memory first. The VM's CPUs waited 12, 2 and 3 s during
the baseline runs of about 90 s, and 192, 33 and 26 s during the rounds of about 490 s. No step had an error, and no run a view
change or a violation. [earlier-figures.md](earlier-figures.md) has the medians.

Against `baseline`, the rate at p99 10 ms was 4.3, 3.8 and 5.9 times as high. The saturated rate was 1.01, 1.10 and 1.16 times
as high, but the ranges overlap, so that gain is not established.

`cap` and `sat` are each followed by server and generator cores. Each rate follows in thousands of ops/s, with the p99 of its
steps in ms, the higher of reads and writes.

```
capacity baseline cap=120725 9.3/4.8 sat=1146820 11.0/7.8 574:31,35 286:22,17 143:11,8.5,20 71.8:7.5,4.7 107:14,9.1,9.9 126:17,20 116:9.8,4.6 121:7.2,6.6
capacity viewstamp cap=524792 9.4/8.1 sat=1157835 10.0/8.1 579:7.9,14,10.8 289:5.1,6.9 435:16,7.2,6.3 506:7.7,8.1 543:11,10.6 525:7.3,6.8
capacity zookeeper cap=58319 7.9/8.4 sat=31607 6.5/5.0 15.9:2.5,2.5 23.5:2.5,2.6 35.6:3.2,4.7 53.4:13,9.1,8.7 80:628,441 66.6:47,10.1 59.9:8.3,12,12 56.5:5.9,5.7 58.3:7.5,6.5
capacity etcd-sharded cap=8553 9.7/1.8 sat=57688 11.6/5.1 28.8:50,39 14.4:15,14 7.09:6.5,6.2 10.8:12,13 9.03:8.7,10.2,11 8.12:8.3,8.8 8.55:10.7,8.5,9.4
capacity-single viewstamp cap=292597 3.3/4.8 sat=550857 2.8/4.1 275:7.8,7.7 413:37,87 344:22,85 310:30,53 293:12,10.0,8.8 301:31,51
capacity-single zookeeper cap=45442 6.9/8.3 sat=32426 7.1/4.6 16.2:3.1,2.9 24.3:6.8,4.5 36.6:5.7,4.8 55:12,10.0 45.4:9.0,9.9 50.2:31,51 48.1:74,103
capacity viewstamp-etcd cap=54601 9.3/5.1 sat=242460 10.8/7.2 121:40,33 60.5:18,10.5 30.3:3.9,6.7 45.4:7.4,6.6 53:10.0,9.6,9.0 56.8:21,7.7,10.7 54.6:29,8.3,8.2

capacity baseline cap=115688 9.2/4.6 sat=990188 10.3/7.6 495:36,36 248:26,25 124:16,8.3,15 61.6:5.6,2.7 93:13,5.1,6.3 109:16,4.0,4.3 116:15,8.9,8.2 120:19,16
capacity viewstamp cap=442356 9.1/8.0 sat=1089246 9.7/8.5 545:11.0,10.8 272:5.2,4.5 408:6.2,7.6 476:23,12 442:8.4,7.3 459:12,10.4
capacity zookeeper cap=52142 7.6/7.8 sat=52758 8.2/7.2 26.5:3.1,3.1 39.6:5.3,3.6 59.1:28,14 49.4:8.0,7.2 54.6:22,12 52.1:11,6.2,5.4
capacity etcd-sharded cap=8998 9.5/1.8 sat=52399 11.6/5.1 26.3:63,50 13.1:18,15 6.56:6.0,5.7 9.88:9.8,10.8,10.5 8.11:9.6,11,8.8 9:8.3,9.3 9.37:10.6,12
capacity-single viewstamp cap=309539 3.4/4.9 sat=496523 2.9/3.7 248:8.4,8.5 372:12,29 310:9.1,9.2 342:11.0,19 325:12,10.9
capacity-single zookeeper cap=61712 8.0/9.2 sat=30829 6.9/4.7 15.5:2.7,4.0 23.2:2.9,4.3 34.8:3.3,3.6 52.2:7.2,12,7.5 77.9:107,47 64.9:26,17 58.3:23,9.3,7.5 61.7:8.0,9.0
capacity viewstamp-etcd cap=70131 9.9/6.1 sat=280053 10.9/7.6 140:19,21 70.1:9.6,8.9 105:16,13 87:13,12 78.6:39,16 74.4:10.7,9.7,14 72:12,10.3

capacity baseline cap=96828 8.9/4.3 sat=1079606 10.9/7.9 540:33,33 270:22,24 135:8.6,18,16 67.5:6.1,3.5 101:5.0,11,14 84.6:5.0,4.9 92.8:5.0,4.3 96.8:25,4.3,3.6
capacity viewstamp cap=569653 9.4/8.4 sat=1257075 9.9/8.6 628:13,12 314:5.0,6.6 471:8.5,6.8 551:8.6,8.4 590:9.1,16,12 570:9.8,8.1
capacity zookeeper cap=54509 7.6/8.1 sat=91419 9.3/10.1 45.8:4.3,4.7 68.3:83,116 57.2:14,18 51.4:8.5,15,7.2 54.5:5.1,5.9
capacity etcd-sharded cap=9925 9.5/1.9 sat=52940 11.4/5.0 26.5:39,40 13.2:13,16 6.69:6.4,7.9 9.92:9.2,8.1 11.6:13,12 10.7:13,12 10.4:10.5,10.2
capacity-single viewstamp cap=293144 3.3/4.8 sat=536927 3.0/3.9 268:7.5,6.2 402:43,33 336:10.4,13 302:10.1,12 286:8.5,8.0 293:9.9,10.1,7.9
capacity-single zookeeper cap=50103 7.6/8.3 sat=28774 6.8/4.5 14.4:3.3,2.6 21.4:3.5,3.0 32.5:9.6,3.4 48.6:8.4,6.2 72.8:13,14 60.8:26,16 54.7:25,28 51.6:12,9.9,22 50.1:5.9,5.3
capacity viewstamp-etcd cap=77507 9.9/6.3 sat=283144 10.9/7.7 141:18,24 70.4:10.6,7.3,8.0 106:12,13 88.5:10.6,10.1 80:9.4,25,11 75.2:12,7.9,7.5 77.5:7.9,7.0
```

## Third comparison

The same command on `capacity` at c04b989, alternately, on two VMs. The third pair with ZooKeeper ran out of time.

| | ops/s at p99 10 ms | Saturated |
|---|---|---|
| `baseline` | 145,350; 112,312; 126,693 | 1,092,403; 1,246,416; 1,230,219 |
| Viewstamp beside it | 570,009; 650,676; 591,859 | 1,258,259; 1,223,756; 1,306,007 |
| ZooKeeper | 16,839; 53,110; 63,762 | 23,301; 30,561; 32,004 |
| Viewstamp beside it | 555,262; 709,874 | 1,224,528; 1,262,039 |

## Fourth comparison

The same at 34dcaea, in turn on one noisy VM. Why ZooKeeper met the limit only at such low rates was not examined.

| | ops/s at p99 10 ms | Saturated |
|---|---|---|
| Viewstamp | 431,900; 407,426; 673,716 | 1,024,639; 966,075; 1,268,601 |
| `baseline` | 131,067; 124,107; 86,428 | 1,270,666; 997,883; 1,340,270 |
| ZooKeeper | 4,944; 4,439; 5,309 | 56,271; 72,893; 89,369 |
| c04b989, right after the third run of Viewstamp | 657,749 | 1,275,422 |

## Why ZooKeeper's figure varied

`bench capacity --system zookeeper` ran on two 8-core VMs, with one core per server. Its steps were matched with the servers' collections, slow syncs and snapshots, and with
the machine's memory and steal time.

| Cause | Evidence | Action |
|---|---|---|
| **Heap growth** | The maximum heap was half of the machine, and ZGC's first three collections start at 10%, 20% and 30% of it. While the heaps grew beyond their initial 4 GB, three steps had a p99 of 590 to 1,170 ms, between steps of 22 and 11 ms at about the same rate. The bisection never returns above a failed rate. On a machine of 125 GB those thresholds are 6, 12 and 19 GB, so the heap grows throughout the search. | A fixed, pre-touched heap of 4 GB. |
| **Steal time** | Three equal runs with 1, 54 and 65 s of steal time in 170 s reached 19,300, 13,900 and 7,200 ops/s. The result reported only the steal time of the best step, which was 0 in the second run too. | The search reports the highest steal time of a failed step. |
| **A deep queue** | `FollowerZooKeeperServer.sync` calls `size()` on a linked queue of all pending syncs. Unpinned, the saturated rate was 54,000 ops/s twice with a limit of 1,000 outstanding requests, 66,000 and 61,000 with 4,000, 67,000 and 55,000 with 20,000, and 9,600 and 7,200 with 200,000. That is why the closed loop could serve less than the open one. | A limit of 4,000 |
| Snapshots | Each server wrote one about every 15 s, and most failed steps of one run had one. The gain was not measured by itself. | `snapCount` of 1,000,000 |

| `--warm-up 40s --duration 4s`, on one VM | ops/s at p99 10 ms | Saturated |
|---|---|---|
| The former options | 4,900; 11,500 | 20,000; 15,300 |
| The present ones, with at most 0.1 stolen cores | 20,700; 22,700; 19,100; 18,900; 19,800 | 45,600; 45,400; 40,800; 43,300; 60,400 |
| The present ones, with 0.2 to 0.8 stolen cores | 8,900 | 39,300 |

The run at 4,900 reproduces the fourth comparison: its first two rates failed while the heaps grew by 1.5 GB, and every later step had a p99 of 2 to 4 ms.

**What failed.** G1 with a pause goal of 8 ms gave 6,400 ops/s. Without pinning, the scheduler decided the p99: 18,300 and 13,500. With one core per server, the p99 is
near 10 ms over a wide range of rates, so steps of 2 s gave 17,900 to 26,900 even with a fixed heap; use steps of 4 s.
`maxCommitBatchSize=100` gave 26,500, 20,700 and 21,700, and a fourth run had failed at 17,200 when it was last read, so no gain is established.
