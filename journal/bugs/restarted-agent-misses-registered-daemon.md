# A restarted agent missed a daemon that had registered too

**Found by** an independent tester, with a leader whose daemon opened a session of its own.

**Symptom.** The agent restarted, and the leader was killed. The daemon worked for 4.9 s after the successor's election.

**Cause.** The daemon's registration had replaced the leader's marker, and only the first agent's memory linked the two.

**Fix.** A marker includes the pid of the marker that it replaces, and a process keeps its marker at a later registration.

**Remains.** After a restart of the agent, the link is lost if it led through a third registered process that has exited.

**Cost.** An orphan whose registered ancestor had the same pid as a later worker can delay that worker's failover to the TTL.

**Test.** `SubprocessExitTest.registeredDaemonDelaysTheProofAfterARestartOfTheAgent`.
