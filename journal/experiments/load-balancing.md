# Balancing by load on real processes

One run of each, at a reduced size, with three nodes and all workers on four cores of a machine with a load of 25 to 100. So the ratios and the numbers of moves count, and the times do not.
The workers reported exact and constant loads, and did not prepare. The full size of 100 workers ran [later](ownership-full-size.md). No run had a violation.

```
bin/viewstamp-test bench ownership --nodes 3 --workers 12 --shards 1200 --routers 3 --zipf 0.8 --ttl 6s --server-cores 0 --phases kill,scale-out [--no-loads --quiet-time 5s]
bin/viewstamp-test bench ownership --nodes 3 --workers 6 --shards 600 --routers 1 --zipf 0.8 --ttl 10s --server-cores 0 --shards-join --phases crash
```

| Workers | Phase | Load ratio | Moves per shard | Last move, s |
|---|---|---|---|---|
| 12 in Java, without loads | Start | 2.01 | 1.50 | 8.3 |
| | `kill` | 1.92 | 0.08 | 0.2 |
| | `scale-out` | 2.17 | 0.14 | 2.4 |
| 12 in Java, with loads | Start | 1.05 | 1.48 | 11.3 |
| | `kill` | 1.01 | 0.02 | 6.2 |
| | `scale-out` | 1.04 | 0.10 | 2.1 |
| 6 under `shards join`, with loads | Start | 1.10 | 1.01 | 17.4 |
| | `crash` | 1.00 | 0.17 | 0.3 |

With loads, nothing moved in the 25 s after each last move. The run without loads had a later build, with the agent, which explains its faster `kill`; the killed workers also had different numbers of shards.

A first attempt under `shards join`, with 12 workers and a TTL of 6 s, ended in its start: one `shards join` exited with code 3. A build and system tests shared its four cores, so a missed deadline is likely, but the log was not kept.
