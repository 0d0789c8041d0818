# A request path that pays per link

**Question.** `capacity` runs about twice as fast over 12 namespaces as over 300. Does a path with one flat frame per link remove that
difference, and can it double the throughput?

**Answer.** In a skeleton it removes the difference: 300 groups cost 6% more than 12, against 72% with an object per message and group. But it
saves only 0.8 µs per operation there, and the product's difference is 3.4 µs. The product spends the rest on visits to each group's
objects, not on the encoding of messages. The steps below should give 1.3 to 1.55 times today's throughput. They alone will not double it.

## The product

113d92cd on a 32-core VM: `bench capacity --warm-up 45s --duration 6s`, and a workload file with that base and `"namespace_count": 12`.
Each run was stopped after its saturated step, so no history was checked. No operation failed. The three runs alternated with the skeleton's.

| Namespaces | 1,000 ops/s | Nodes, CPU µs per operation | Generator, µs | Stolen cores |
|---|---|---|---|---|
| 300 | 910, 1,365, 1,264 | 10.1, 7.2, 7.8 | 8.6, 7.0, 7.8 | 3.2, 0, 0.2 |
| 12 | 2,072, 2,474, 1,724 | 4.3, 3.8, 4.6 | 5.6, 5.3, 6.1 | 0, 0, 4.3 |

Only the second pair is undisturbed. Its ratio is 1.8, and the estimates below use its 7.2 and 3.8 µs. Release 0.3.0 had 1,364-1,401 thousand on another
such VM, so sleeping groups and logged allocations show no gain in this workload. The two versions were not alternated.

## The skeleton

[request-path-skeleton.txt](request-path-skeleton.txt) has the source and its command line. Three node processes have one loop, one WAL thread,
two cores and the product's JVM options each. They use loopback TCP, and direct I/O with a checksum and a sync at most every 1.5 ms. Each group has a log, a key table
and a client table. The load is a closed loop over 22 connections per node: 100,000 keys of 256 B, Zipf 0.99 and 17% puts. The generator checks
the key and the revision of each response, and the three replicas must have equal digests at the end. All 30 runs passed.

| | `flat` | `objects` |
|---|---|---|
| Peer traffic | One frame per link and iteration, with four arrays | A frame, an envelope and a record per message and group |
| Protocol state | Eight longs per group, in one array | Objects per group and backup; node names are strings |
| Reads | One queue and one round per link; the backup checks the version of each listed group | A waiter per get and a round per group |
| WAL | The array of prepares, as sent or received | A record and a callback per group |
| Writes | Executed from the log's bytes | Copied into an array, and decoded into an object |

Three alternating runs on the same VM, each with 4 s of warm-up and 3 s of measurement. CPU time and bytes are sums over the nodes. A message is one per group, or the array element that replaces it.

| Pending | Groups | Variant | CPU µs per operation | Million ops/s | Allocated bytes | Messages |
|---|---|---|---|---|---|---|
| 16,384 | 300 | `flat` | 0.56, 0.52, 0.71 | 5.8, 6.3, 4.5 | 0 | 0.27 |
| | | `objects` | 1.34, 1.04, 1.35 | 2.5, 3.2, 2.5 | 720 | 0.30 |
| | 12 | `flat` | 0.53, 0.50, 0.58 | 6.2, 6.6, 5.6 | 0 | 0.02 |
| | | `objects` | 0.78, 0.77, 0.79 | 4.1, 4.3, 4.2 | 640 | 0.02 |
| 4,096 | 300 | `flat` | 0.90, 1.24, 0.93 | 3.6, 2.7, 3.5 | 0 | 0.66 |
| | | `objects` | 1.60, 2.29, 1.64 | 2.2, 1.6, 2.2 | 880 | 0.88 |
| | 12 | `flat` | 0.82, 0.91, 0.84 | 4.0, 3.6, 3.9 | 0 | 0.07 |
| | | `objects` | 1.23, 1.58, 1.14 | 2.7, 2.2, 3.0 | 650 | 0.07 |
| 16,384, default trap limits | 300 | `flat` | 0.61, 0.65, 0.54 | 5.1, 4.8, 5.8 | 0 | 0.25 |
| | | `objects` | 1.01, 1.17, 0.87 | 3.1, 2.7, 3.8 | 640 | 0.29 |

- `flat` is the roofline, and the product is at 13 times its cost. It does not depend on the trap limits.
- **A wrong guess:** that `objects` would reproduce the product's cost. It has the same kinds of messages, and is five times cheaper. So the
  ratio of 2.4 between the variants does not predict the product's gain.
- The five differences between the variants were measured only together.

Neither variant has view changes, retransmission, admission, history, ordered keys, checkpoints, protobuf, Netty or a second loop. Entries have one
size. `objects` has a waiter and a record copy per get, where the product has a `GetBatch`.

## Where the product's time goes

async-profiler 4.1 (`ctimer` for 25 s, then `alloc` for 10 s) after 90 s of saturation, one run per column. Three nodes with one loop each and a generator with 8 clients
shared four cores of a machine with a load average of 45. They served 252 and 445 thousand ops/s, at 9.5 and 3.8 µs. There is no hand-over between loops in this profile, and
`LoopPacer` probably enlarged the batches. Each sample counts for the first row that is on its stack.

| Stage | 300: % | µs | 12: µs | Largest methods with 300, in % |
|---|---|---|---|---|
| Executing writes, on three replicas | 13.6 | 1.29 | 0.77 | `History.append` 4.0, `ClientTable.findResult` 2.0 |
| Answering reads | 8.9 | 0.85 | 0.56 | `Reads.readRecords` 3.2, `Reads.answerOldestRequest` itself 1.6 |
| Packing the log, in ticks | 3.4 | 0.32 | 0.06 | `ReplicaLog.moveToPacked` 2.4 |
| **The rest of the ticks** | 11.2 | 1.06 | 0.05 | `StateResidency.tick` 3.8, `NamespaceService.tick` 2.2, `GroupRequests.tick` 1.4, `Backup.tick` 1.2 |
| `HostedGroup.flush` | 7.0 | 0.67 | 0.17 | `ReplicaState.writeChanges` 2.6, `Primary.sendPrepares` 2.1 |
| `DurabilityQueue` callbacks | 2.3 | 0.22 | 0.03 | `Backup.onDurable` 1.1 |
| `Primary` and `Backup` handling messages | 2.9 | 0.28 | 0.07 | |
| **Passing a message to its role** | 6.5 | 0.62 | 0.05 | `PeerLevels.admitMessage` 1.7, `HostedGroup.onMessage` itself 1.5, `MessageDispatcher.dispatch` itself 1.2, `LossDeclarations.onMemberReturned` 1.2 |
| Decoding peer messages | 1.7 | 0.16 | 0.06 | |
| A request's entry into its group | 6.5 | 0.62 | 0.18 | `RequestQueue.add` 4.5, with `WriteProcessor.trySubmitWrite` 2.2 |
| Decoding and routing requests | 5.5 | 0.52 | 0.22 | `ClientConnection.dispatchToGroup` itself 2.2 |
| Socket writes | 3.7 | 0.35 | 0.32 | |
| The rest of the loop, with socket reads | 6.2 | 0.59 | 0.36 | |
| WAL thread | 4.8 | 0.46 | 0.38 | |
| Checkpoint and blocking threads | 5.3 | 0.50 | 0.34 | |
| G1 | 6.2 | 0.59 | 0.04 | Refinement 4.3 |
| Compilers, control loop and others | 4.3 | 0.41 | 0.16 | |

- **Busy groups never sleep**, so ticks and packing still take 15%.
- **Decoding is 1.7%, and the WAL thread costs almost the same with 12 groups.** A new frame or WAL format by itself would gain little.
- Trivial methods have large shares: `onMemberReturned` is a removal from an empty set, and `Elections.getElectionCount` has 1.2%. That suggests cache
  misses on the first access to a group's objects. No hardware counters confirmed it, and samples can fall on a neighbouring method.
- `DirectMethodHandle.allocateInstance`, which allocates capturing lambdas, has 3.1%, mainly in `History.findRevision`, `GroupRequests.tick` and `HostedGroup.onMessage`.
- The nodes allocate about 970 B per operation with 300 namespaces and 410 B with 12. With 300, in percent: `MessageCodec.readBytes` 10, `GetBatch.growBuffer` 8.5,
  the stream wrappers of `InboundPeer.onFrame` 8, `HostedGroup.listReachablePeers` 5, `KeyWrite.tryDecode` 5, `LogEntries.wrapWrite` 5 and `GetResponse` 5.

**The generator** takes 5.6 µs and allocates 3.8 KB per operation with 300 namespaces. Protobuf has 26% of its time (`Request.Builder.build` 9.5, `Response.parseFrom` 10), the client's
calls 14%, the history writer 13%, and `ViewstampDriverNamespace` 7%. `DecayingPeak.getPeakNanos` has 5%, because `addSample` calls `StrictMath.exp` for each response above half the peak.

**Default trap limits did not gain here.** Three alternating pairs on the four shared cores, after 80 s of warm-up, gave 232, 328 and 310 thousand ops/s with the product's limits and 191, 273 and 319
with the defaults. The load average fell from 78 to 10 meanwhile, so this does not refute the 13-17% of [capacity.md](capacity.md).

**`LoopPacer`** was seen to answer only every 10 ms, with 256 closed-loop callers on a loaded machine. This was not reproduced here, but the code allows it. The interval grows while the loop waits for a core for more than
0.6 of its running time, and shrinks only below 0.4. If other processes cause the waiting, a longer sleep need not lower that ratio. With 256 callers a sleep cannot enlarge the batch either, yet their frames stay above the minimum of 150 per window.

## The conversion

A gain is the difference between the two µs columns, as a share of 9.5 µs. It is the bound if 300 groups become as cheap as 12, not a measured gain.
G1's 6% should follow from all steps. Measure each step by itself with both namespace counts.

| Step | Bound | Change | Must keep |
|---|---|---|---|
| A1. Short ticks | 11% | A busy group in normal operation runs only its protocol timers every 20 ms. `StateResidency`, `checkpointIfDue` and the compactor run on a byte threshold or their own deadline. `isQuorumReachable` is cached until reachability or members change. | The ledger's lag stays bounded in bytes. Session clocks still tell a skipped tick from a pause. Extend `verifySleep` to the omitted parts. |
| C1. One queue of reads per loop | 11% | Gets wait in arrays per loop, as in `FlatNode.reads`, instead of a batch, an `OpenRequest` and two waiters per group. Writes bypass `RequestQueue` while the loop has no backlog. | A round begins after its read's arrival. Reads wait behind `ApplyQueue`, and outlast view changes. `OverloadTest` passes unchanged. |
| B1. Append once | 10% | `ReplicaLog` appends into its packed chunk at once, and passes byte ranges to links and storage. This deletes `recentEntries`, the second list in `GroupLog` and the packing in ticks. Each loop submits one list per iteration, and `DurabilityQueue` holds longs. | **The WAL's bytes:** the writer still emits one `APPEND` per group. A chunk is neither recycled nor overwritten after a truncation while the WAL thread refers to it. |
| A2. One check per message | 9% with B2 | Each link has an integer id and a cached feature level. A row of longs per group holds epoch, view, incarnations and a flag for normal operation. A message that matches the row goes directly to its role, without an `Envelope` or a lambda. All others use `MessageDispatcher`. | The flag is clear while there are loss declarations, held messages, undurable metadata or a member below the current level. The simulator compares row and replica after each event. |
| B2. Progress in the row | | Op-number, commit number, durable numbers and rounds move into that row, as their only copy. Confirmations and acknowledgements then touch no other object unless something commits. | Today's messages, so it works with 0.3.0. Groups of one and of five members. |
| C2. Execution from bytes | 5% | `KeyWrite` becomes a reused view of the entry. `History.append` avoids the search in `findRevision`; `ClientTable` touches one array per client. | Entry bytes, results, snapshots and the heap estimates that allocations enforce. `ReleaseReplayTest` and `ReleaseFixtureTest` pass unchanged. |
| C3. Client and generator | Their limit | Flat encoding of gets and puts, and flat decoding of their responses. No `exp` per response. | The client protocol and the public API. The history still records every operation. |
| A3. Flat frame | 1-2% | The four arrays of the skeleton, in one frame per link and iteration. | Only to peers that announce it in the handshake; 0.3.0 gets single messages. Order per group against other messages, a size limit, `SendQueue`'s drop rule, receive windows, and groups on different loops of the receiver. If 0.4.0 is released first, this needs a new level. |
| A4. `LoopPacer` | Latency | Lengthen the interval only while that increases the frames per iteration. | The behaviour of `forlane` with 60 nodes on one machine. |

A WAL record per iteration is left out. It would change a stored format, `LiveRecords` and `Recovery`, for at most 1%.

| Engineer | Owns | Order |
|---|---|---|
| A | `server.hosting`, `server.transport`, `server.capacity`, `server.budget`, `server.netty`, `NodeInstance`, `GroupCheckpoints` | A1, A2, A3, A4 |
| B | `replication`, `storage`, `collections`, `GroupLog`, `DurabilityQueue` | B1, B2, and the replica's side of A2 and A3 |
| C | `server.frontend`, `server.admission`, `server.serving`, `statemachine`, `client`, `timing`, the generator | C1, C3, C2, and the service's side of A1 |

One commit first fixes the three interfaces that cross these areas: the row with primitive methods for the five normal messages on `Replica` and `ReplicaHost`;
`execute` with a byte range; and read rounds as numbers instead of callbacks. Its implementations delegate to today's code. After it, no step needs another owner's file.

## Is twice the throughput reachable?

Not by this conversion alone. 2,800,000 ops/s on the 9.8 cores that the nodes use means 3.5 µs per operation. That is less than 12 namespaces cost today, so
removing *all* cost per group gives about 2,500,000. If the steps remove half to three quarters of it, which is a guess, the result is 1,800,000 to 2,100,000.

The generator is the second limit: at 7.0 µs, its 15 loops end at about 2,100,000. Doubling therefore also needs C3, and a lower cost per operation in execution, reads and checkpoints.
The default trap limits could add their 13-17%, at a cost to failover. The skeleton shows that sockets and the disk are not the limit.

## A second, shorter run of the skeleton

Each node had one core and the generator four, with 4,096 pending requests. The four variants ran side by side on an otherwise idle machine,
three times, for only 4 s after a warm-up of 5 s. The figures are the program's own.

| Variant | Groups | Million ops/s | CPU µs per operation | Allocated bytes | Messages |
|---|---|---|---|---|---|
| `objects` | 300 | 1.27, 1.30, 1.32 | 2.19-2.27 | 830-850 | 0.86 |
| `flat` | 300 | 1.96, 1.99, 2.00 | 1.45-1.49 | 1 | 0.65 |
| `objects` | 12 | 1.72, 1.74, 1.82 | 1.55-1.66 | 612-617 | 0.07 |
| `flat` | 12 | 2.16, 2.32, 2.34 | 1.23-1.33 | 1 | 0.07 |

With one core per node, flat frames gained a factor of 1.5 at 300 groups.
