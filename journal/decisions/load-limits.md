# What a node may load

## The problem

One limit, 82% of the heap for states and histories, decided on every load. It was [too low](../bugs/overwrites-unload-every-member.md) for what admission lets a running node hold, and [too high](../bugs/load-ignores-log.md) beside a long log.

## The design

A running node already counts what its restart needs: the largest footprint since the checkpoint, and the whole log. Its receive window closes when that sum has 94% of the heap. So there are two limits.

| Limit | Covers | Applies |
|---|---|---|
| 96% | Everything that is accounted | At each step of a load. A running backup applies it to what a restart would need. |
| 84%, or 87% from 512 MiB on | The states without their histories | At the end of a load, and to a running backup. A retry or a download needs 2% less. |

A member that fails only the first keeps the room of its state, so that other namespaces cannot take it. That room does not narrow the window: the compactions that free the heap are entries too.

## Options

| Option | Why not |
|---|---|
| Only add the log to the old limit | A full node could load even less of what it has admitted. |
| One limit, on the total | A member could keep a state of 95%, and its window would never open. |
| A limit that follows the window's threshold | A replay holds the whole log from its start, when the state and so the threshold may still be small. |
| Lower the reserve of small heaps | It changes a promise, and bounds no history. |
| Bound only the copies of `keep_value` puts, by the history's limit | Built first, and passed the testers' scripts. Plain puts still took a simulated backup to 99%, so the bound now covers all bulk writes. |

## Results

`FullNodeCrashTest` fills three processes up to their reserve. Six clients then overwrite, copy, delete and refill, while all nodes or one are killed in turn. All runs shared four busy cores with other work.

| Heap | Seed | Faults | Successful calls | `QUOTA_EXCEEDED` | Until all namespaces served, after killing all | Exits | Unloaded states |
|---|---|---|---|---|---|---|---|
| 128 MiB | 1 | 3 | 22,192 | 870 | 3.0-5.0 s | 0 | 0 |
| 128 MiB | 2 | 16 | 84,295 | 3,122 | 5.7-12.3 s | 0 | 0 |
| 256 MiB | 256 | 10 | 100,445 | 2,912 | 8.9-12.2 s | 0 | 0 |
| 1 GiB | 1024 | 10 | 87,579 | 5,382 | 8.3-9.9 s | 0 | 0 |

The test was not run on the code before the change. A member that is too small for its namespace was run on real processes only with 128 and 256 MiB.
