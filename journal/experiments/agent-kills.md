# Killed workers beside an agent

```
bin/viewstamp-test bench ownership --small --workers 6 --shards 600 --shard-warm-up 1ms --phases kill,kill,kill,kill,kill [--shards-join]
```

Three nodes, six workers, the agent and the routers shared **four cores of an oversubscribed machine**, whose load average is given for 32 cores. Each phase kills one worker with 100 shards.
The figures are only indicative, and the versions did not alternate. The full size ran [later](ownership-full-size.md). No run had a violation.

| Version | Load | Worker | Unserved p99 of each kill, ms | Of each crash of the command |
|---|---|---|---|---|
| `--no-agent`, TTL 2 s | 66 | Java | 1,778; 1,972 | |
| First | 44 | Java | 151; 78; 77; 68 | |
| First | 40 | `shards join` | 222; 103; 110 | 180; 159 |
| A worker's exit in the class data archive, and no scan of `/proc` | 48 | Java | 162; 79; 60; 74; 65 | |
| The same | 54 | `shards join` | 161; 112; 104; 99; 116 | 174; 143; 175 |
| The same, ending the tree before the leave | 40 | `shards join` | 107; 75; 82 | 237; 172; 158; 190 |
| The supervisor reports a crash itself | 74 | Java | 79; 61; 87; 154; 118 | |
| The same | 81 | `shards join` | 193; 174; 153; 174; 184 | 191; 179; 159 |
| The same | 126 | `shards join` | 178; 196; 260 | 211; 174; 239 |

The last three runs also have the workers' support for preparations. `kill-all` under `shards join` took 1,867 ms, which is the TTL, as [designed](../decisions/proof-of-exit.md#supervisors).

**The target of 100 ms is not established.** Java meets it in 10 of 14 kills. `shards join` is near it at a load of 40 to 54, and well above it at higher loads. The first kill of a run is usually the slowest,
presumably because the nodes and the successors then run that code for the first time.

## Where the time goes

| Part | ms | Method |
|---|---|---|
| From SIGKILL until a JVM's parent learns of its exit | 19-25 | Timestamps in `shards join`, four crashes |
| From the agent's proof until the commit's response | 5-18; for the first report 9-55 | The agent's log, at loads up to 54 |
| From the successor's grant until it serves, with the read of a checkpoint | 4-25 | Unserved p99 minus unowned p99 |
| The watchdog, the reaper and a second JVM's exit | About 30 | `shards join` minus Java |

The agent's probes keep its connection open and its code loaded, so the suspected cold agent is not a large part. It runs interpreted.

A crashed command was slower than a killed supervisor. The first guess was `ProcessHandle.children()`, which reads every process of the host. Removing it changed nothing measurable. Timestamps then showed
3 to 26 ms for ending the tree, and 81 to 151 ms for the leave, which runs one callback per shard on cold code before its commits. So `shards join` now sends `report_exit` itself. Within a run, a crash took 1.5 to 2.2 times
as long as a kill before that, and 1.0 times afterwards.

## Checks

The simulator passed 200 seeds. Without the check of the secret, the group id or the generation, 16, 9 and 8 of 20 seeds failed. An agent and `shards join` also worked as the user `nobody`.
