# The independent check

## Problem

The history checker and the simulator were written with knowledge of the implementation, so they can share its
misreadings of a promise. `check-promises` was written from the requirements, the user documentation and the client's
Javadoc, without reading the server or the other checker. The fault model was read afterwards, for the assumptions in
`docs/reference/guarantees.md`.

## Design

- **No linearizability search.** Revisions name the order. It suffices that the order agrees with real time and that each
  read returns the state at its revision. Unique values identify writes with unknown outcomes.
- **Keys that are written once.** On an overwritten key, a lost write is invisible unless somebody read it in time. Most
  writes therefore insert a new key, and the final read verifies each of them.
- **Constructed situations.** Random faults rarely leave a majority that lacks an acknowledged write, so that state is
  built deliberately and requests are sent into it.
- **Sampled leadership.** The time is taken before `isLeader()`, so a descheduled thread can shorten a recorded interval
  but not lengthen it. The cost is that an overlap below the 5 ms sampling interval can be missed.
- **Zero cases fail.** Otherwise a stalled workload would pass.

## Runs

All ran on a shared 32-core machine with a load average of 50 to 300. Each run has 33 checks.

| Seed | Commit | Nodes | `--duration` | Cases of `durability` | Cases of `real-time-order` | Result |
|---|---|---|---|---|---|---|
| 1 | before db92891 | 7 | 90 s | 318,421 | 493,252 | Passed |
| 2 | bcd0c78 | 7 | 180 s | 196,011 | 318,767 | Passed |
| 3 | bcd0c78 | 5 | 180 s | 185,485 | 302,199 | Passed |
| 4 | db92891 | 7 | 150 s | 135,610 | 226,263 | Passed |
| 5 | db92891 | 6 | 150 s | 154,265 | 252,789 | Passed |
| 6 | 04ff6bc | 7 | 130 s | 239,665 | 381,962 | 32 passed; `automatic-recovery` failed |
| 7 | 04ff6bc | 7 | 130 s | 237,696 | 380,305 | 32 passed; `automatic-recovery` failed |

In seeds 6 and 7 one node exited with code 129 (SIGHUP). Both runs were in the background of one shell, and in both it was
the node that was paused at about the time that shell exited. The same happens without Viewstamp: of two background
`sleep` processes, the stopped one ended with 129 when its shell exited, and the other kept running. The check is
unchanged, and these two seeds have not been repeated. Run fault tests in the foreground.

## The check can fail

`--trust-disk` is documented to lose writes when a node returns with an old disk, so it serves as a real defect:

```
bin/viewstamp-test check-promises --seed 3 --nodes 5 --duration 1ms --server-argument=--trust-disk
```

| Check | Violations |
|---|---|
| `real-time-order` | 26 |
| `watches` | 11 |
| `durability` | 5 |
| `recovering-replica-refuses` | 4 |
| `current-reads`, `consistent-paging`, `client-order` | 1 each |

The election and shard checks have been shown to fail only on constructed records.

## Wrong guesses

- Forced recovery was at first one of the random faults. The first grant after it waits 60 s, which the user
  documentation did not say, and it consumed most of seed 1's fault time. It now runs once, last, and not in the JUnit run.
- The JUnit run was meant to take under a minute. It took 63 s on all cores and 156 s pinned to two, both with a load
  average above 200. It has not been timed on an idle machine.

## Repeated runs

At f1c01fd, seeds 6 to 15 ran with `--duration 130`, each on its own 4-core VM and in a process session of its own. All ten
passed all 33 checks, the seeds 6 and 7 that a SIGHUP had ended included.

At 145c306, seeds 9101 to 9110 ran with `--duration 130s`, each on its own 8-core VM. All ten passed all 33 checks, with 571
faults, 4,867,223 cases of `durability` and 7,552,057 of `real-time-order`.

## Second reading of the changes after 2dbb151

[../decisions/simulator.md](../decisions/simulator.md#second-reading) has the simulator's tests.

| Change | Verdict |
|---|---|
| `overload` probes for its peak up to the overload | Stricter. The peak can only rise, and the load and the required goodput follow it. The load factor is a new check. |
| `overload` keeps fenced writes in or out of the hot namespace | The same limits, and a new check of the hot namespace's load. The neighbours' load is lighter than before, when it included some of the hot namespace's writes, and is now the stated quarter of the peak. |
| A scenario waits for gossip of its namespaces before it arranges them | As strict. The wait precedes the load and the faults, fails after 2 minutes, and replaces no check. |
| Each test process has its own session; warmed-up nodes use C2 | The same checks and limits, in an easier environment, so times do not compare with those of earlier runs. Accepted, because a deployed node has both, and a node that starts under load still has C1 only. `random-faults` uses C1 as before. |
| `split-heal` runs the old disk first, and counts its disk faults | As strict as at first: at full size, a side without an old and an empty disk fails the run. |
| `ClusterObserver.WAIT_TIMEOUT` | 2 minutes, as at first. |

The product's changes were read for wrong answers and lost data: records that are overwritten in place against
snapshots, imports, watches and cached results; reused chunks against open snapshots and a rebuilt replica; the lookup
cache; the shared index of past revisions; batched watch events; held probes; and the order of parked writes. The reading
found none. The losses of availability that tests found are in [../decisions/simulator.md](../decisions/simulator.md).

## The check after d79eefa

Backups now serve clients, long entries run in slices, and readers pin history. The documents were compared with the checks again, and 14
were added to the 39. This time the state machine and the client's choice of a member were read too.

- **Through backups.** A client prefers the primary, so the record could not show that a backup had served anything. One client per
  namespace now reaches only one node. A call counts if two status reports around it show the same view, with that node as a backup.
- **Large revisions.** Recording 20,000 keys per read would not fit. One writer records the number of keys and bytes at each
  revision, and lists, transactions, caches, watches and backup files must match both. Two errors that cancel in both numbers would be missed.

| Seed | Nodes | `--duration` | Checks passed | `durability` | Reads, writes, grants and renewals through backups | `large-revision-reads` |
|---|---|---|---|---|---|---|
| 27601 | 7 | 100 s | 49 of 49 | 382,585 | 23,994; 38,598; 183; 531 | 4,263 |
| 27602 | 5 | 150 s | 53 of 53 | 284,498 | 16,204; 25,259; 374; 533 | 5,078 |
| 27603 | 6 | 150 s | 53 of 53 | 413,585 | 23,525; 38,186; 476; 661 | 5,449 |
| 27604 | 7 | 150 s | 53 of 53 | 320,352 | 18,448; 29,813; 394; 597 | 5,427 |
| 27605 | 5 | 150 s | 53 of 53 | 299,419 | 15,369; 23,735; 333; 506 | 5,016 |

All ran shortly before b4b3ee5, the last three with the fix below. One further run had four defects injected into the nodes:

| Defect | Violations |
|---|---|
| Reads are not confirmed | `real-time-order` 10, `minority-refuses` 2, `minority-backup-refuses` 2 |
| Scans run between the steps of an entry; a watch skips one change after a fragment | `large-revision-reads` 268, `large-revision-watches` 2,397 |
| Compaction keeps 20 revisions and ignores pins | `retained-history` 3 |

`large-revision-backups` did not fail in that run, and has been shown to fail only on constructed records. The run writes too little
to test pins near the limits of the history, so those and the budgets were tried by hand on three nodes:

| Trial | Result |
|---|---|
| A backup file pauses for 12 s under about 8 MB/s of writes, and the primary is killed | It failed as compacted, although 30 s are promised. [Fixed](../decisions/history-retention.md). The first two attempts passed, because another reader's pin or the size of the history protected it. |
| Full heaps of 256 MB: overwrites, a campaign, 4,000 shards, a wipe, a reboot of all nodes, and one deletion of 878,080 keys with a watch on each member | All worked, and no node exited. |
| A list and a backup file on those full nodes, during about 10 MB/s of overwrites | Both failed as compacted, because `history_bytes` was 4 MB. `docs/reference/budgets.md` had promised all reads, and now states the limit. |

Reading the sliced execution, the logged refusals, the write window and the reservations found no divergence, wrong answer or permanent stall.

On two cores the new load lengthened the JUnit run from 89 s to 104 s. With its replacements and commands running concurrently, and
the large revisions starting with the first fault, it took 84 and 82 s, against 82 and 81 s for the earlier check at the same time.
