# Shard ownership in 0.3.0 and in Apache Helix

The first record of `bench ownership`, before any of the features that it is meant to judge. All full-size runs were on one
otherwise idle machine with 32 cores (AMD EPYC) and 128 GiB: 5 nodes on 2 cores each, 100 workers, 10,000 shards, 100 routers, a TTL of
2 s and a warm-up of 2 s. The systems alternated. No run had a violation or lost a grant of a live worker.

```
bin/viewstamp-test bench ownership --release-from ../viewstamp-0.3.0 [--shards-join] [--phases LIST]
bin/viewstamp-test bench ownership --system helix --settle-timeout 60s --phases LIST
```

## 0.3.0

Times are in milliseconds. Three values are three runs. Steal time was at most 0.3 cores, except for 1.1 in the first deploy.

| Phase | Unserved p50 | Unserved p99 | Unowned p99 | Moves per shard | Load ratio | Last move, s | Router p99 |
|---|---|---|---|---|---|---|---|
| `deploy` | 2,183; 2,171; 2,183 | 2,355; 2,265; 2,329 | 343; 260; 322 | 1.00 | 1.59 | 16.3; 14.2; 14.9 | 70; 78; 97 |
| `scale-out` | 2,177 | 2,259 | 255 | 0.09 | 1.63 | 4.5 | 30 |
| `kill` | 3,662; 3,840; 3,840 | 3,910; 3,873; 3,957 | 1,906; 1,869; 1,952 | 0.05 | 1.74; 1.55; 1.56 | 2.0 | 12; 14; 21 |
| `silent` | 3,695 | 3,926 | 1,923 | 0.05 | 1.91 | 1.9 | 11 |
| `deploy+node-kill` | 2,198 | 3,025 | 1,015 | 1.00 | 1.63 | 15.6 | 116 |
| `scale-out+node-pause` | 2,228 | 2,300 | 295 | 0.09 | 1.71 | 4.4 | 49 |
| `kill+node-kill` | 4,252 | 4,260 | 2,246 | 0.05 | 1.58 | 2.2 | 16 |
| `silent+node-pause` | 5,181; 5,198; 5,194 | 5,186; 5,202; 5,202 | 3,182; 3,196; 3,188 | 0.05 | 1.56; 1.69; 1.70 | 3.2 | 953; 441; 634 |
| `deploy` under `shards join` | 2,200 | 2,335 | 318 | 1.00 | 1.84 | 33.6 | 153 |
| `crash` under `shards join` | 2,138 | 2,198 | 194 | 0.05 | 1.78 | 0.2 | 106 |

After the start the load ratio was 1.77 in all three runs. Workers and routers used 10 of their 22 cores in a deploy, 14 under `shards join`,
and about 2 otherwise. The nodes used 1.1 to 1.5.

**Warm handoffs alone will not bring a deploy to 20 ms.** Without any warm-up, a shard has no owner for 260 to 343 ms at the p99. Each step hands
over 1,000 shards at once, to JVMs that are about a second old, and each handoff includes a fenced write. That time has not been divided among the
client, the nodes and the benchmark's own cold code.

A deploy needs only one move per shard here, because the old workers leave before balancing begins for the new ones. A slower
deploy would need more; the start, in which workers join over ten seconds, needs 1.8.

## Helix 2.0.1

One standby per shard, WAGED with the true loads, and peer-to-peer handoffs. One run of each phase, so these are no more than a first comparison.

| Phase | Unserved p50 | p99 | Max | Moves per shard | Load ratio | Last move, s | Router p99 |
|---|---|---|---|---|---|---|---|
| `deploy` | 205 | 1,605 | 45,056 | 1.33 | 1.03 | 227 | 6,496 |
| `kill` | 106 | 4,104 | 4,106 | 0.05 | 1.64 | 7.7 | 1,607 |
| `silent+node-pause` | 132 | 8,298 | 8,348 | 0.05 | 1.59 | 30.2 | 4,133 |

ZooKeeper and the controller used 7 to 11 cores. ZooKeeper changed its leader only when that was paused, so its timeout of 200 ms and sessions
of 2 s were stable; shorter ones were not tried. The start took 37 and 50 s until 99% of the shards were served, and gave a load ratio of 1.01 and 1.02.
In the second run it had not settled after 60 s.

Helix is ahead of 0.3.0 in a deploy's p50 and p99 and in balance. It is behind in the maximum, the deploy's duration, the router delay and with a
paused node. **Do not quote the p50 of its failures:** no session expires in 106 ms, so more than half of those interruptions are planned handoffs
that followed the failure. That also suggests that the failed workers led fewer than their 500 shards, which was not examined. Nor was the gap of 45 s.

### Configurations tried

With 12 workers, 1,200 shards and 3 nodes on four busy cores, one run each:

| Configuration | Deploy p50 / p99 | Moves | Load ratio | Kill p99 |
|---|---|---|---|---|
| WAGED, one standby | 914 / 1,805 | 1.00 | 1.01 | 2,544 |
| With peer-to-peer messages | 339 / 2,992 | 3.32 | 1.15 | 2,316 |
| Without a standby | 886 / 1,804 | 2.24 | 1.01 | 4,284 |
| With `LESS_MOVEMENT` at 5 | 956 / 1,525 | 1.23 | 1.08; 1.50 after the start | 2,120 |
| CRUSH-ed, one standby | 892 / 1,611 | 5.45 | 1.19 | 2,378 |

At full size a kill had a p99 of 6,566 ms without peer-to-peer messages and 4,104 with them, so they are on. With 10 routers instead of 100 it was 3,211,
and a scale-out had 161 / 410: the routers' reads slow Helix down. A full-size deploy without those messages was not run. Nor was Helix's instance swap, which
needs a stable logical id and so corresponds to Viewstamp's instance ids, not to a deploy under new names.

## A first run of `fleet-small`

These used the development version before the work on scale, which has the fan-out and the sessions of 0.3.0.

| Run | Result |
|---|---|
| `--scale 0.25`, the idle machine, 10 s | Read p99 5.7 ms, write p99 7.2 ms, router p99 11.5 ms, with 6.1 server cores. In a kill: failover p99 130 ms, router p99 552 ms, no lost grant. |
| `--scale 0.1`, everything on four busy cores | A kill cost live workers 39,310 grants, a sick node 9,569 and a rolling restart 40,909. No session expired, and no answer was wrong. |
| `--scale 0.5` on those cores, where a node has a heap of 1 GiB | The preload exceeded the nodes' memory. The run ended with a report and exit code 3. |

The full `fleet-small` and `fleet` have not run yet.
