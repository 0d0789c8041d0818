# A command ran on after SIGKILL for both its supervisor and its watchdog

**Found by** an independent tester, together with [the silent end of the watchdog](watchdog-ends-silently.md).

**Symptom.** The command of `elect` or `shards join` ran beside its successor.

**Cause.** Only processes enforced the deadline, and none was left. A third one would be killed by the same pattern.

**Fix.** The supervisor holds both ends of a pipe with `O_ASYNC`, whose signal is SIGKILL and whose owner is the command's process group. When the supervisor dies, the kernel closes one end and signals through the other.
`PR_SET_PDEATHSIG` was rejected, because a fork clears it.

**Remains.** A descendant that has left the process group survives that double kill. Only a pid namespace or a cgroup would end it, and [both need rights or change the command](../decisions/proof-of-exit.md#supervisors).
No unprivileged process can kill a descendant of another user. In both cases the agent gets no token, so the TTL applies.

**Cost.** Two descriptors per supervisor.

**Tests.** `ElectTest.processGroupEndsIfElectAndAllItsHelpersAreKilled`, and the expected failure `daemonEndsIfElectAndAllItsHelpersAreKilled`.
