# Clean shutdown

The watermark on tmpfs proves that a disk is current. A new container or a planned reboot loses it, so one pending pod and one
restarted pod stopped a group of three, with four of five nodes alive.

## The protocol

1. The node stops its loops, so it makes no further promise.
2. It deposits the random id of its WAL run with up to five reachable nodes. Those that accept are its witnesses. Without one it keeps the watermark.
3. It revokes the watermark, and then writes the file `shutdown`: the end of the WAL and the witnesses.
4. The next start claims the id. A witness confirms only the first claim. With a majority, the recorded position takes the watermark's place.

Two majorities intersect, so at most one process continues an incarnation from one shutdown. The requests are fields of the
handshake, which already authenticates both nodes. The first release ignores them.

## Options

| Option | Verdict |
|---|---|
| A marker on the disk alone | A copy contains it too. |
| Keep the watermark beside the record | A start by the watermark leaves the deposit valid for a copy. |
| Accept the watermark again once the witnesses hold nothing | The disk may have resumed on another machine, and a restarted witness has forgotten that. |
| One or three witnesses | Of three nodes, the one witness may fail during a rolling restart, which the watermark used to survive. |
| All that accept, and the revoked watermark breaks a tie | Chosen. That watermark is in memory and the next run replaces it, so it too confirms only once. |

The cost: nodes that stop one after another lose their witnesses, and a group then needs all its members. Before, a majority with
runtime directories sufficed. A stopping node refuses deposits, so nodes that stop together keep their watermarks.

Later changes: [sequential stops](../bugs/sequential-stop.md), [interrupted starts](../bugs/interrupted-start-loses-proof.md) and
[obsolete disks](../bugs/obsolete-disk-resumes.md).

## Gaps in the first design

| Gap | Rule |
|---|---|
| A confirmation is lost | A claim has a random id and may be repeated. The id belongs to one attempt, not to the process, which could otherwise claim again after its files were replaced. |
| A delayed duplicate of a deposit undoes a claim | A deposit is sent once, and the record names only those that replied. |
| The disk is full after the confirmation | The process keeps the confirmation until the storage has opened once. |
| A deleted watermark no longer proves an earlier copy old | It is revoked instead: its position is complemented. The first release reads that as a watermark behind the log, and recovers. |
| A run that claims nothing, as from an empty disk, leaves the deposit valid | Every handshake carries the run id, and a witness forgets a deposit of another run. |

One case remains. If a majority of the witnesses hears nothing of a whole run, they confirm the shutdown before it. That run had to
recover under a new incarnation, so the copy is the old incarnation with nothing forgotten, like a paused process that was replaced. It starts as
a member, the crash vectors reject its messages, and it recovers. To refuse it outright, the earlier run would have to wait for its witnesses, which may be gone for good.
For a minute after a confirmation, a superseded process therefore does not exit. If it is restarted before that, its successor may exit once.

## Checks

The simulator stops nodes singly and together, crashes or partitions them and their witnesses at each step, and restores the copy of any earlier
shutdown. `ShutdownInvariant` fails a run in which two processes resume from one shutdown.

All 10,000 seeds from 7,330,000 and 7,340,000 passed. They restored 2,345 copies; 24,804 replicas resumed by witnesses, and 60 more in the remaining case.
With the forgetting turned off, 2,500 seeds passed with 100 such replicas, so safety does not rest on it.

| Seeded defect | First failing seed, from 1 | Scripted test that fails |
|---|---|---|
| A witness confirms every claim | 1,343 | `WitnessTableTest` |
| The watermark is not revoked | 436 | `CleanShutdownTest` |
| One confirmation suffices | 17 | `CleanShutdownTest` |
| A tie is broken without the runtime directory | 217 | `CleanShutdownTest` |
| The record is written before the revocation | not run | `CleanShutdownTest` |
| A witness never forgets | none, as above | both |
| A stopping node accepts deposits | not run | both |

Random runs are slow to find the first two, because the next handshake usually makes the witnesses forget anyway.

Seed 910028816 at 93d2303 failed in the remaining case, because the confirmed process was killed before its replicas started, and the check did not attribute
its successor's resumption to the copy. A second reader found my first correction less strict. The check now follows a start only if it was confirmed and the disk is the same.
