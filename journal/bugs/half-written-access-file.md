# A half-written access file revokes the missing clients

**Found by** an independent tester, on real processes.

**Symptom.** The access file was rewritten in place with unchanged content, and the write stalled for 8 s after the first table. A worker lost 8 of its 8 shards.

**Cause.** A prefix of the file is a valid file. Two equal reads 500 ms apart counted as proof that it was complete.

**Fix.** `FileWriterMonitor` asks inotify whether a writer has modified the file and not closed it. Until the close only the serial numbers apply, since no later text can take one back.
The wait ends after 30 s. It watches the file, for a bind mount, and its directory, for a file that is deleted and created again.

**Alternatives.** A longer wait for equal reads delays every revocation. An end marker would also reveal a dead writer, but no existing file has one.
A read lease (`F_SETLEASE`) fails while a writer exists, but needs ownership of the file, and its break sends a signal that ends the JVM. A scan of `/proc` misses other users and containers.

**Still open.** A writer that dies, that closes the file between its parts, that is on another host, or that began before the node, leaves a file that looks like an intended one.

**Tests.** `UntrustedCallerTest.halfWrittenAccessFileRevokesOnlyItsSerialNumbers` and `FileWriterMonitorTest`.

**Cost.** One inotify instance per secured node; without one, the node logs a warning. A program that keeps the file open after its write delays all changes but serial numbers by 30 s.
