# What the fixes of full nodes and of the etcd API cost

The write backlog now shrinks with a node's room, which could cost throughput. 7b0256b9, without these fixes, and a3e29b43 alternated three times on a VM with 32 AMD EPYC cores:

```sh
bin/viewstamp-test bench capacity --duration 1s --warm-up 20s
```

| 1,000 ops/s | Before | After |
|---|---|---|
| Saturated | 816, 1,619, 1,608 | 1,662, 1,821, 1,189 |
| At a p99 of 10 ms | 255, 810, 1,104 | 149, 827, 1,031 |

No run had a violation. The host took 2.2 cores from the first run of the old code, and up to 0.36 from the first of the new.

These runs establish neither a cost nor a gain. The last run of the new code is unexplained: its writes had a p99 of 127 ms at saturation, against 24-27 ms in the other undisturbed runs, and no core was stolen.
Large values and nearly full nodes were not timed.
