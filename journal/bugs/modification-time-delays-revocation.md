# A change of the access file's modification time delayed a revocation

**Found by** an independent tester, on node processes.

**Symptom.** A client was removed from the access file, and `touch -m -c` followed. The revocation took 32 s instead of 1.

**Cause.** Linux reports that call, and truncate(2), as `IN_MODIFY` without a descriptor. `FileWriterMonitor` waited for a close that never came.

**Fix.** The monitor counts opens and closes, and waits only while a descriptor is open. inotify merges equal adjacent events, but those of the file's watch and of its directory's watch alternate.

**Cost.** A writer that opened the file before the node started is no longer noticed at its next write. If the file is bind-mounted alone, the events of two simultaneous opens can merge, so that a writer is missed.

**Tests.** `FileWriterMonitorTest.changeOfTheModificationTimeIsNoWrite` and `closeOfAReaderDoesNotEndTheWrite`.
