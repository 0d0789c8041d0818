# Where a restart spends its time

**Targets,** on `forlane-third`: a killed node is healthy 4 s after its launch, and goodput is full 8 s after a restart of all nodes. **Both are missed.**

## Method

`bench forlane-third --faults kill,restart-all --warm-up 25s --duration 3s --recovery 6s --stages` on an otherwise idle VM with 32 cores and one disk for all five nodes. The phases come from the nodes'
logs, and the CPU time from their threads. Each row is **one** run, so differences of a second mean nothing. A first pair of runs gave only the phases. The ranges cover two or three of the five nodes.

| Variant | One node listens (s) | Is healthy | All nodes listen | Full goodput | Grants ended |
|---|---|---|---|---|---|
| Before | 4.3; 5.6 | 11.0 | 5.3-6.1; 5.8-6.6 | 23.0 | 3,972 |
| The changes below | 4.0; 4.6 | 10.3 | 3.8-7.3; 4.3-6.4 | 22.5 | 3,967 |
| Not kept: and one C2 thread | 4.6 | 11.3 | 5.1-5.5 | 21.0 | 3,968 |
| Not kept: and only C1, as a bound | 4.6 | 8.5 | 4.0-6.7 | 18.5 | 3,965 |

## Attribution

| Until (s) | Phase | Limit |
|---|---|---|
| About 1 | The JVM and the options | |
| 4-7 | The storage reads the whole WAL, verifies the checkpoints, and copies all live logs into a new run. The loops then restart the replicas. | The disk, which the five nodes share. The cores are mostly idle. |
| 8 for one node; 12-14 for all | Replicas rejoin or recover, while checkpoints are decoded and logs executed | CPU. In its first 12 s a node spends 10-13 s in C2, 3.5 in C1, 10-13 in the loops, 4-5 in opening and decoding, and 1-2 in the collector. |
| 10; 21-23 | The last loads. After a restart of all, 3,000 clients also reconnect, open sessions and campaign again. | Not attributed further |

Grants end because no group serves for at least 8 s, and a TTL of 10 s has as little as 6.7 s left.

A single node with 870 MB of checkpoints and a WAL of 993 MB needed 4.1 s to open its storage, on a busy machine: 1.0 s to find the frames, 0.8 s to decode them, 0.2 s for the checkpoints, and 2.1 s for the copy,
of which 1.1 s were syncs. Its collector paused for 3.4 s in all, as it copied 2.4 GB into fresh pages.

## Changes

Their gains were not measured one by one, and their sum is within the noise of these runs.

- Four threads scan the segments and verify the checkpoints.
- The copy syncs its files at the end, instead of after each frame. No replay reads the run before its manifest exists.
- A stored log keeps its arrays, instead of being packed and then unpacked for execution.

## What failed, and what remains

- **The compilers are not the lever.** I expected most from them, but even without C2 the gain is 2 and 4 s, and the steady read p99 rises from 8 to 25 ms. So I did not try an ahead-of-time cache again; [an earlier attempt](recovery-time.md) gained nothing.
- A pre-touched heap of 3 GB made the local start slower, 14.6 s against 10.6-12.3 s, since these VMs back fresh pages slowly.
- **The copy of the WAL alone uses up the target.** The storage must continue the old run, or copy it in the background.
- Decoding and execution should overlap the reading, and leave the two loops.
- Sessions before keys, the busiest groups first, and a checkpoint without an object per key are not built. None helps while a node first listens after 4 to 7 s.
