# Faults of the data directory

## Files that another process removes

With the data directories of all running nodes deleted, a write 35 s later was acknowledged and every member was `normal`. Writes
and syncs succeed on a deleted file, and a quiet node opens no other for hours. A deleted checkpoint or full segment showed only at
the next start, so losses on different nodes could add up unnoticed.

| Option | Verdict |
|---|---|
| Check the path at each sync | Adds a path lookup to every commit, covers one file, and sees nothing while idle. |
| inotify | Misses a renamed parent, a mount over the path and remote changes; has a per-user limit; cannot be simulated. |
| Compare modification times | `touch` would restart the node. |
| **Once a second, `stat` each file; if its attributes changed, compare 64 bytes of its last synced write** | Chosen (`MonitoredDirectory`). It runs on the blocking pool and shares no lock with the writers. |

- `cp` over the open segment keeps its inode and size, and the next frame is valid again. The sample of the previous check reveals it.
- Samples are read with direct I/O, because the WAL is written that way.
- Inode numbers are compared only for open files. An equal copy of a closed file is harmless.
- Other storage failures delete the watermark. This one keeps it: otherwise `--trust-disk` would accept the old copy that replaced the files.

The check is no scrub: damage elsewhere in a file still shows only when the file is read. Writes of the last second before the detection
count like those on any lost disk. The node discards its memory, as after every storage failure. Writing the state back from
memory could save a group whose members all lose their files at once; it would be a second way to start a WAL run, and was not built.
