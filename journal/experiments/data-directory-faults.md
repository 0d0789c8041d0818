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

## Read errors

btrfs and ZFS never return corrupt bytes; they fail the read with EIO. A start treated that like a full disk, and retried forever. Now a
read that fails twice makes the manifest, the checkpoint or the frame count as damaged (`DataFile.tryRead`). A read error
at run time still fails the storage, and the start that follows judges the file.

- Substituting zeros would let the checksums decide, but an unreadable last frame would pass as a torn tail, which `--trust-disk` accepts.
  An unreadable segment counts as truncated instead. In a spare segment that changes no verdict. My first version skipped the whole
  segment, and lost the metadata in its readable frames.
- Java does not expose `errno`, and its message depends on the locale. So every failure of `read` counts, except an interrupt. A failure of
  `open` does not, because it may be the descriptor limit or a permission; an unreadable inode is therefore still retried.
- A transient error that spans both attempts, while writes succeed, costs a recovery from the other members. The files stay in `damaged/`.

## A disk that stays full

A start wrote its new run before it deleted anything. After a checkpoint had filled the disk, the partial file was therefore never
deleted. Cleaning up when the storage closes would miss a killed process, so the start now first deletes the files that no replay can need.

"Checkpoints that this replay does not name" is the wrong set. If the start fails and the power is lost, the next replay can end one frame
later (no watermark) or earlier (a frame that was only in the page cache). `CheckpointReferences` keeps the files of both
(`keepsDurableWritesAfterACrashAFailedStartAndAPowerLoss`).

A node whose disk cannot hold its next checkpoint now rejoins, and fails again at that checkpoint, until space is freed.
