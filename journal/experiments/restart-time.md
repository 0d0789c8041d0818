# Where a restart spends its time

**Targets,** on `forlane-third`: a killed node is healthy 4 s after its launch, and goodput is full 8 s after a restart of all nodes. **Both are missed,** also after the [second](#second-round-no-copy-and-primaries-first) and the [third round](#third-round-nodes-before-clients).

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

# Second round: no copy, and primaries first

## Result

`bench forlane-third --faults kill,restart-all --warm-up 15s --duration 2s --recovery 4s --stages`, alternately on an idle VM with 32 cores. The checker found no violation in any run.
The later commit also has every other change since 0.3.0, including less inlining. The fault's time is logged in whole seconds, so phases count from the first node's TLS set-up, about 1 s after the launch.

| Three runs each | 0.3.0 (af4a3cea) | a3ed3362 | Target |
|---|---|---|---|
| A killed node is healthy (s) | 10.4, 11.4, 13.5 | 7.1, 9.4, 6.9 | 4 |
| Phase: it listens | 3.9, 4.5, 4.1 | 1.8, 2.5, 1.8 | |
| Full goodput after a restart of all (s) | 20.5, 22.5, 21.5 | 14.0, 14.5, 13.0 | 8 |
| Phase: the last node listens | 6.2, 6.8, 5.6 | 2.9, 2.5, 2.7 | |
| Phase: half of the replicas have recovered | 10.3, 10.2, 9.2 | 5.1, 4.8, 4.9 | |
| Phase: half of the groups serve | 11.2, 11.5, 10.6 | 6.1, 5.8, 5.5 | |
| Phase: all groups serve | 14.2, 14.5, 12.8 | 7.4, 6.8, 6.8 | |
| Failed calls, in thousands | 330, 387, 346 | 78, 98, 61 | |
| Ended grants, of 4,000 | 3,969, 3,963, 3,949 | 3,590, 3,376, 3,208 | |

I had estimated 6.4 and 10 s, and that most grants would survive. Two phases are longer than I assumed, and **neither is attributed on an idle machine**:

- Half of the replicas recover only 2.2 s after the last node listens, although that takes a few round trips. The clients' handshakes, the cold loops and the first primaries' loads all fall into that time.
- Every group serves about 8 s after the launch, but the slowest 1% of the backlog completes only 5 to 6 s later. The backups load in that time, and most workers campaign again.

## Attribution

One node's directory from `forlane-third`, with 1.5 GB of checkpoints and a WAL of 788 MB, of which 284 MB were live. It started alone on four cores of a busy VM, under async-profiler, before the changes.

| Work | CPU (s) |
|---|---|
| The kernel's clearing of fresh pages, mostly within the collector's pauses | 4.5 |
| C2; C1 | 3.8; 1.7 |
| Decoding checkpoints: the history; the current records; the trees | 1.8; 0.9; 0.5 |
| Opening the storage, without fresh pages | 1.6 |
| Executing the logs | 1.9 |
| The collector's own work | 1.4 |
| The main thread, of which TLS is half; the control loop | 0.85; 0.7 |

**The unattributed phase after a restart of all nodes was the clients' retries.** In a full-size run on an overloaded machine, a node's loops used 24 s of CPU time in its first 35 s, and only 4 s of that
executed logs. Each client sent its whole backlog, up to 10 s of operations, to every member several times a second, and the cold node decrypted, decoded and refused each one. TLS handshakes took 2.1 s in their
own threads. C2 took 20 s. Before that, each loading primary ran a slice in every iteration, so iterations took up to seconds, and so did each round trip of the remaining recoveries.

## Changes

| Change | Gain by itself |
|---|---|
| [A start inherits the WAL](../decisions/inherited-runs.md) | The storage opens in 1.2 s (two runs), and writes 4 MB instead of 284 MB. With the copy, the same directory took 3.0 and 5.4 s from the TLS set-up until the node listened. Those runs are not comparable: with fresh pages that the host had to back, the new start also took 3.0-4.5 s. |
| The class data archive is trained on TLS and on a restart | An empty node with TLS listens after 1.29-1.43 s instead of 1.46-1.79 s. |
| One loader runs after another, primaries first, with up to half of a busy loop. Backups wait until 2 s after the last primary. | Not separated. My first version gave all loaders 30 ms per iteration, which starved the primaries once clients made iterations long. |
| The Java client probes a refusing member with one call, [for a second](../bugs/probe-outlasts-the-outage.md) | Not separated. With one probe per queue, refusals still took about 0.3 cores of a node, so it is now one per namespace. |

## Tried or estimated, and not kept

| Attempt | Result |
|---|---|
| An ahead-of-time cache, trained on the same start | 0.95-1.15 s until an empty node listens, against 1.11-1.42 s with an archive from the same training. Unlike the earlier attempts it gains, but commands are faster with the archive, so each build would need two training runs. |
| The JVM's default trap limits | C2 took 5.8 s instead of 4.9 s in one start. |
| Less inlining (`-XX:InlineSmallCode=500 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=8`) | C2 took 3.1 s instead of 4.9 s. It also affects the warm throughput, so the choice belongs with the request path. |
| Skipping spare segments in the scan | I expected half of the files to be spare. One of 197 was. |
| Skipping superseded entries, or decoding the WAL in parallel | Estimated at 0.2 and 0.35 s. Not built. |
| Decoding checkpoints while the WAL is read | Estimated at 0.8 s for one node. After a restart of all, it would decode backups before the primaries are known. Not built. |
| Opening the storage beside the TLS set-up | Estimated at 0.3 s. A first start with a wrong certificate would then claim the directory for the wrong name. Not built. |

## Roofline

| Limit | One node | All five, on one disk |
|---|---|---|
| Reading the WAL at the disk's 2.1 GB/s | 0.4 s | 1.9 s |
| Moving 2.3 GB from the page cache into a fresh heap: one clearing and two copies at about 5 GB/s each, on four cores | 0.35 s | 0.35 s, or 0.1 s for the primaries alone |
| The JVM until the storage opens | 1.0 s | 1.0 s |
| Sum | 1.75 s | 3.0 s until the primaries serve |

The profile above has about 20 s of CPU time, or 5 s on four cores, without any client. So 4 s cannot be met while "healthy" requires a heap object for each key and a cold JVM builds them.
Keys would have to be served from the mapped checkpoint, with only later changes in the heap.

# Third round: nodes before clients

## The timeline on an idle machine

`bench forlane-third --faults restart-all --warm-up 12s --duration 1s --recovery 2s` on an idle VM with 32 cores. A throwaway patch logged links, protocol events and loads, and switched the variants.
The first and the last alternated. Times are seconds from the kill. No run had a violation.

| | Before | Peers' handshakes first | And clients' handshakes paused |
|---|---|---|---|
| The last node listens | 3.9, 3.9, 3.4 | 3.9 | 3.9, 3.7, 3.7 |
| All replication links are up | 4.9, 4.9, 4.5 | 4.4 | 4.1, 3.8, 4.0 |
| 90% of the replicas have recovered | 7.6, 7.3, 6.5 | 6.8 | 4.9, 4.2, 5.0 |
| All primaries have loaded | 8.3, 8.2, 7.1 | 7.9 | **6.3, 6.2, 6.3** |
| Full goodput, from the launch | 17.0, 16.0, 14.0 | 15.0 | 13.5, 15.0, 14.0 |
| Failed calls, in thousands | 222, 167, 106 | 148 | 77, 116, 94 |
| Ended grants, of 4,000 | 3,692, 3,630, 3,164 | 3,495 | 3,281, 3,300, 3,426 |
| Stolen cores | 2.1, 0.6, 0.2 | 0.1 | 0, 0.9, 0 |

This attributes the two phases that the second round left open.

- **The nodes waited for their own clients.** A node gave priority only to its outbound handshakes, so a peer's inbound one queued behind thousands of clients'. Those clients' handshakes and refused calls
  then made loop iterations last over 100 ms, and a group recovery needs about eight messages in sequence.
- **The tail is the clients' handshakes, beside the backups' loads.** The handshake threads were still busy 16 s after the kill. The backups began to load 2 s after the primaries, when a quarter of that work was done.

| Cores of all five nodes, of 20, in one run of the last column | 0-2 s | 2-4 | 4-6 | 6-8 | 8-10 | 10-12 | 12-14 | 14-16 |
|---|---|---|---|---|---|---|---|---|
| Replica loops | 0 | 1.7 | 5.8 | 7.7 | 5.8 | 7.6 | 8.9 | 9.9 |
| Handshake threads | 0 | 0.2 | 0.5 | 1.6 | 0.8 | 1.4 | 2.1 | 1.5 |
| C2 and C1 | 2.0 | 3.4 | 6.8 | 7.5 | 5.8 | 5.9 | 4.5 | 1.8 |
| Opening the storage, decoding checkpoints, and the collector | 1.1 | 2.9 | 4.4 | 1.2 | 5.1 | 2.2 | 1.3 | 0.4 |
| All others | 1.9 | 1.1 | 1.2 | 1.4 | 1.1 | 1.5 | 1.7 | 1.5 |
| The generators, of their 12 | 9.0 | 7.1 | 4.7 | 8.8 | 6.9 | 8.3 | 8.6 | 7.1 |

For the first 4 s the nodes mostly wait for one thread or the disk. From then on their cores are 90% busy, a third of that in the compilers.

## Changes

| Change | Gain by itself |
|---|---|
| A node offers the ALPN name `viewstamp-peer`, and `HandshakeScheduler` treats such a handshake as started. The name proves nothing, but anyone who continues a handshake already had that priority. | The links are up 0.5 s after the last node listens, instead of 1.0-1.1 s (one run). |
| `ClientHandshakePause` delays all other handshakes while over a tenth of a starting node's replicas recover, for at most 3 s. | All groups serve 2.4-2.6 s after the last node listens, instead of 4.0 s. Goodput and grants hardly gain, as the handshakes only move. |
| `ReconnectionPeriod` keeps backups waiting while clients connect, for at most 8 s after the primaries' load instead of 2 s. | **None established;** see below. |

Nodes of 0.3.0 offer no such name, so during an upgrade a rebooted node recovers up to 3 s later. Without TLS none of the first two applies.

**A wrong guess: that later backups would save the grants.** With all three changes, [the final runs](../../docs/reference/performance.md#failover-and-restart) had full goodput after 14-16 s and ended 3,146 to 3,513 grants,
and the backups had loaded after 18-20 s instead of 14-15. Those runs had another VM, and three faults had unbalanced the primaries, so they prove no loss of goodput either.
`ReconnectionPeriod` (28c4d5df) was therefore removed again, and the restart was not measured after that. The generators, which use 7 to 9 of their 12 cores, may be the limit; that was not tested.

## One node

A node with 1.0 GB of checkpoints and a WAL of 621 MB restarted beside two idle peers, on four cores of a busy machine. It listened after 2.3-2.7 s and was ready after 5.2-5.6 s, without any fixed wait.

| Threads | CPU (s), of 12.0 | Largest parts |
|---|---|---|
| Blocking pool | 3.1 | The checkpoints' history 1.1, their records and trees 0.9, the WAL 0.5, a second verification 0.3 |
| Replica loops | 3.0 | Executing the logs 2.3 |
| C2; C1 | 1.5; 1.4 | |
| The collector | 1.3 | Half of it copies into fresh pages |
| Main thread; control loop; opening threads | 0.5 each | |

No Java method has over 2%. With live traffic the node needs more than the 16 s of CPU time that four cores have in 4 s, so the second round's conclusion stands.

## Tried, and not kept

| Attempt | Result |
|---|---|
| An ahead-of-time cache from `StartupTraining`, for that node | It listened after 2.0, 2.1 and 2.6 s instead of 2.4, 2.5 and 2.7, and needed the same CPU time. That does not pay for 19 s more in every build. |
| The same with profiles from a loaded node, for a restart of all | The nodes did not start with that cache on the benchmark's machine, and the run was not repeated. [The etcd API](etcd-throughput.md#attempts) gained nothing from such profiles. |
| Remembering a validated certificate chain | The loop validates each client's chain a second time, which is 6% of its time after a restart. Not built. |

# Fourth round: the backlog before the backups

`bench forlane-third --faults restart-all --warm-up 8s --duration 1s` on VMs with 32 cores, with a throwaway patch that logged the loads. Times are seconds from the launch. Each row is one run, and none had a violation.
The blocks differ in their VM, and in the admission and the client, which changed at the same time. **The target of 8 s is still missed.**

| Variant | Last node listens | Last primary has loaded | Handshakes end | Full goodput | Healthy | Failed calls (thousands) |
|---|---|---|---|---|---|---|
| Cached chains, no refinement | 3.6 | 6.0 | Over 14 | 12.5 | 13.3 | 68 |
| And the prefetch, with only C1, as a bound | 3.0 | 4.6 | 14 | 11.5 | 12.1 | 16 |
| The prefetch, and an ahead-of-time cache with `AOTCompileEagerly` | 2.9 | 5.3 | 14 | 11.5 | 12.4 | 22 |
| The prefetch, one C2 thread and later profiling | 3.2 | 5.8 | Over 14 | 14.5 | 15.0 | 94 |
| | | | | | | |
| [Handshakes without the limit](../decisions/handshake-cost.md) | 3.4 | 6.2 | 11 | 15.5 | 15.5 | 139 |
| And future primaries load during the recovery | 3.2 | 6.1 | 11 | 14.5 | 15.1 | 124 |
| And backups wait 5 s | 3.3 | 5.5 | 12 | 14.5 | 15.7 | 57 |
| The second row without TLS, as a bound | 2.9 | 6.7 | 6 | 10.0 | 12.4 | 3 |
| | | | | | | |
| TLS during the recovery, slices of 3 ms; 7.1 stolen cores | 5.4 | 10.6 | 13 | 20.0 | 19.5 | 402 |
| The same; 4.7 stolen cores | 4.0 | 8.1 | 10 | 17.0 | 17.0 | 225 |
| **And backups wait 5 s** | 3.1 | 6.4 | 8 | **10.0** | 16.6 | 27 |
| The same; 6.6 stolen cores | 4.0 | 7.8 | 10 | 11.5 | 18.1 | 81 |

Stolen cores are those before the fault. The last two rows had a fixed wait. The product waits beyond 2 s only on a loop that uses a quarter of a core; these used over half.

## Changes

| Change | Gain by itself |
|---|---|
| `FilePrefetcher` reads the WAL while the process sets up TLS. | The median node opened its storage after 2.1-2.5 s in the first block, against 2.8 s in its one run without. Later blocks had 2.2-2.8 s, so the gain is at most 0.5 s. |
| Backups wait 5 s on a busy loop. | 10.0 and 11.5 s against 17.0 and 20.0, alternately. It gained nothing while handshakes lasted until 11 s, as in the third round. **It costs** up to 3 s until all backups have loaded. |
| An iteration has one slice of 3 ms instead of three of 10 ms. | Not separated. `RequestScheduler` counts slices as the cost of requests, so by its rule 30 ms leave the minimum budget. Clients then shed new calls until the backups had loaded. |

## Not kept

- **Loading the future primary during its group's recovery.** The median primary had loaded 0.7 s earlier, but the recoveries took 0.9 s longer and the last primary gained nothing. It may pay where groups wait for a slow machine.
- **The ahead-of-time cache.** The earlier attempts lacked the experimental flag `AOTCompileEagerly`. With it the compilers use the idle first seconds and finish about 3 s earlier, but the goodput gained at most 1 s. Each build would need a training run under load.

## What stands in the way

Primaries have loaded after 6.4 s, of which 3 s are the JVM and the disk that five nodes share. The remaining 3.6 s are the backlog of 300,000 calls, on cores of which the compilers take 7.5 of 20.
Neither C1 alone nor the absence of TLS reached 8 s. The generators' eight loops are 80-100% busy for most of that time too.
