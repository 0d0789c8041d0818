# A full log pipe stopped a node that reported ready

**Found by** an independent tester (a model).

**How it showed.** One backup's log reader had stopped. When the primary was restarted, the namespace served nothing, and the backup ignored SIGTERM.

**Cause.** The logger writes on the calling thread, so the first log line blocked an event loop.

**Fix.** In `server` and `dev`, standard error has a queue of 1 MiB and a thread of its own. A full queue drops output, and a later line says how
much. The exit waits at most 2 s for the queue. Another logging library would not cover the command's own diagnostics.

**Test.** `NonBlockingOutputTest` runs a process whose log nobody reads. It failed without the queue.

**Cost.** A process that is killed, or exits for lack of memory, can lose its last log lines.
