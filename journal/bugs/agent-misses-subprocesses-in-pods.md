# The agent missed subprocesses in a shared pid namespace

**Found by** an independent tester, with a worker that entered the pid namespace of a pause process, as in a pod with `shareProcessNamespace`.

**Symptom.** The worker was killed, and its subprocess worked for 4.9 s after the successor's election. That happened with a sidecar agent and with one on the host.

**Cause.** The agent looked for orphans only among the children of the worker's ancestors. The kernel passes them to the first process of the pid namespace, which is no ancestor of a process that has entered it.

**Fix.** The agent also reads the children of that process. It refuses a registration if it cannot find one, so the TTL applies.

**Cost.** An agent above such a namespace scans `/proc` once per registered process.

**Test.** `SubprocessExitTest.subprocessInAnEnteredPidNamespaceDelaysTheProof`.
