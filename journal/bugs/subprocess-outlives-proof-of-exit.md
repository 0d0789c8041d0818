# The agent moved grants while a subprocess still relied on their deadline

**Found by** an independent tester, with a Java worker that passes its leadership deadline to a subprocess.

**Symptom.** After SIGKILL for the worker, the subprocess overlapped the next owner by 6 to 7 s.

**Cause.** The proof of a native client's exit covered only its own process and its socket, which subprocesses close.

**Fix.** The agent [marks each registered process](../decisions/proof-of-exit.md#subprocesses-of-native-clients), and waits for the orphans that have inherited the marker.

**Remains.** A daemon that had left its parent before the registration, and an orphan that has reset the marker.

**Cost.** Any subprocess that outlives its worker now delays the failover, up to the TTL. Each exit reads the limits of the children of the worker's ancestors, which adds about 5 ms, and 40 ms with 300 siblings.

**Test.** `SubprocessExitTest`, whose expected failure shows the early daemon.
