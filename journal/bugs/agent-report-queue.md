# One process's exit delayed the agent's other reports

**Symptom.** A process with 65,000 sessions exited. The next exit on that host was reported 22 s later.

**Cause.** The agent sent all 65,000 reports at once into one connection's queue, which it drains at about 3,000 per second.

**Fix.** A process has at most 32 reports in flight per group, so another's waits for about 10 ms at that rate. The limit is per group, or a namespace without a quorum would hold all of the process's slots.
`ExitReporterTest` checks the order; the run with 65,000 sessions was not repeated.

**Rejected.** One request for many sessions would also shorten the 22 s, but changes the protocol for a case that the manual advises against.
