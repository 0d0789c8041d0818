# A start inherits the WAL instead of copying it

## Problem

Each start [copied all live logs](write-ahead-log.md) into a new run of the WAL before the node listened. With 500 MB of logs that took
2 to 4 s, and longer when five nodes shared a disk. The [target](../experiments/restart-time.md) for the whole restart is 4 s.

The copy did four jobs at once, and a replacement must do each: it cut the log at the watermark, dropped a torn tail, made bytes durable that might exist only
in the page cache, and recorded the start's verdict for every group.

## Options

| Option | Verdict |
|---|---|
| Append to the old run, with the same id | The run id is the identity of one process's history. Two copies of a directory would continue it with different frames under equal sequence numbers, and the watermark or the witnesses would then confirm the wrong one. It also writes into a segment whose tail may be torn. |
| Copy in the background | The node could acknowledge nothing until the copy is durable, or it needs two runs on disk anyway. And the copy still takes CPU time and the disk while the states load. |
| Keep the format, and list earlier runs in a second file | 0.3.0 would ignore that file, delete the segments, and resume without their entries. |
| **A new run, and a manifest that lists the synced frames of earlier runs** | Chosen. Each start still has a new id, so the watermark, the shutdown record and the sync marker are unchanged. |

None of the rejected options was built.

## Design

| Job of the copy | Now |
|---|---|
| Cut at the watermark, drop a torn tail | The manifest stores the last frame of each inherited run. Later frames are ignored. Any fault up to that frame is damage. |
| Make cached bytes durable | Only frames that are proven synced are inherited: those up to the watermark, or else all but the last. The records that end in that last frame are copied. The start also syncs the inherited files, for a directory that was copied without a sync. |
| Record the verdict | One `Verdict` record applies to all groups before it, until each writes metadata. It follows the copied records, whose metadata would clear it. A group that lost its checkpoint gets an empty rewrite. |
| Free the space | Inherited segments have negative indexes, and count toward the WAL's size like any other. They are deleted once their groups have rewritten. |

A damaged WAL is still copied, since nothing of it is kept but metadata. So is one with 8 inherited runs, because an idle node would otherwise gain a segment with each start.
Smaller logs are copied sooner, once they are smaller than one segment per inherited run, or [restarts would fill a small disk](../bugs/restarts-fill-the-disk.md).

**Rollback.** An upgraded node may return to 0.3.0 until one of its groups has feature level 4. So the manifest keeps version 1, and starts copy, until a replica reports that
level. From then on 0.3.0 refuses the directory by its version. The first start of an upgraded node is therefore as slow as before.

**Cost.** A start no longer compacts the WAL, so a second restart reads as much as the first. Inherited segments are deleted instead of recycled, as their names contain the run.

## Evidence

`InheritedRunTest` restarts each seeded workload 150 times, after crashes, I/O errors, power losses, lost watermarks and interrupted starts. It compares the state and each
group's condition with a model. `StorageCrashTest` runs all its cases in both formats, including damage to every sector. Each of these removed rules fails a test:

| Removed rule | Failing test |
|---|---|
| The last frame is inherited without a watermark; its records are not copied; no verdict; the verdict precedes them | Many restarts, 4 of 4 seeds each |
| An inherited run is read past its end; inherited groups pin only the new run; segments are deleted before the manifest is written | The same |
| Damage in an inherited run is ignored | Damage to its last frame |
| Inherited files are not synced | A copy without a sync |
| No limit on runs; inheritance in version 1 | One test each |
| No rewrite of a group that lost its checkpoint | None at first. The group only stayed corrupt, which is safe; `groupThatLostItsCheckpointContinuesFromAnEmptyLog` now covers it. |

**A mistake found by reading.** My first version inherited every frame with a valid header up to the watermark. An old copy with a torn last frame was then stale at the first
start, and corrupt at the second. The inherited run now ends at the last intact frame.
