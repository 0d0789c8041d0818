# Measurements of the fan-out

The design is in [../decisions/fan-out.md](../decisions/fan-out.md).

## The three reproductions

Three nodes and all client processes shared four cores of a machine whose load average was 35 to 110 on 32 cores. One run each.

| Case | 0.3.0 | With the fan-out |
|---|---|---|
| Orderly stop, 4,000 shards and routers: bytes to clients in 40 s | 1,595 MB | 9 MB |
| The same: slowest call; lost grants | 10 s (the timeout); 4,046 | 268 ms; 0 |
| One idle observer of 50,000 shards | 100 MB/s | 0 |
| 1 MB to 5,000 watchers: slowest call in another namespace | 5,426 ms, 8 view changes | 31 ms (155 ms at the first, cold put of 100 kB) |
| The same: until all watchers have it; bytes | 10.2 s; 6.8 GB | 5.6 s; 5.0 GB |
