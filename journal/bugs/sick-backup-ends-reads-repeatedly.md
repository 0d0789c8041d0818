# A sick backup ended its reads again after each suspicion of its primary

**Found by** CI, after a change of timing: `SickNodeTest.spreadClientsLeaveASickBackupUnlessTheyReachNoOtherMember` failed for 3 of 30 seeds. A client that reached only the sick backup waited 1.3 s for a read.

**Cause.** A backup ends its reads and streams once, when it becomes sick. On its delayed links it suspected the primary for a moment, took that for the end of its sickness, and ended them again.
That hit the client's one probing call at its longest backoff. A first guess, that the client waited for its connections to the other members, was wrong: changing that had no effect.

**Fix.** The condition is kept while no primary is reachable.

**Cost.** None.

**Test.** That test, with seeds 2 and 8. Seed 18 of 30 still failed another of its checks: over 1% of the reads are slow after the verdict. [Its cause](shared-reads-rely-on-sick-backup.md) was another.
