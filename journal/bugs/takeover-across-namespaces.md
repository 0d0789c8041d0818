# Two processes replaced each other in different namespaces

**Found by.** An independent tester (a model), as the rest of [the same bug within a namespace](predecessor-wins-second-set.md).

**Symptom.** A predecessor joined a set in a second namespace before it had learned of its replacement, and displaced its successor there. Both exited.

**Cause.** Incarnations are numbers of one namespace, so each namespace had its own first join.

**Fix.** A process has one start time: the wall-clock time of its first join, which that set raises above the predecessor's. From feature level 3, start times
order two processes if either began in another namespace. A first join still displaces anyone, and processes of one namespace use no clock.

Checking the first membership before the second join was rejected: two processes that join in opposite orders both pass the check. Neither namespace can tell that race
from an ordinary deploy, so a shared order is needed. A counter in the catalog would make joins depend on it.

**Test.** `TakeoverAcrossNamespacesTest`; `ShardContinuityTest` for clock errors and snapshots.

**Cost.** A join in a second namespace waits for the first join's result, for at most 2 s. If the successor's clock is behind by more than the predecessor's age, and its first join
does not meet the predecessor or is not answered in those 2 s, the successor is the one that is replaced in the other namespace. Ownership never depends on these times.

## The remainder is open

`successorWhoseClockIsBehindWinsAfterJoiningANewNamespaceFirst` is expected to fail. Let P hold a set in namespace B, and let S join in A and then in B. Either S started after P and
its clock is behind, or S started first and was paused before its second join. A and B exchange nothing, and B gets the same requests in both cases, but must let S win only in the first.
These alternatives were examined, and none was built:

| Order by | Why not |
|---|---|
| The nodes' wall clocks | It moves the assumption to the nodes, whose clocks may differ by a minute today. |
| The age of each process, by its monotonic clock | A join that a pause or a partition delays understates the age, so a predecessor would displace its successor without any clock error. |
| A counter in the catalog | Correct, but no worker with an instance id could start while the catalog is down. |

Until then, a successor avoids the bug by first joining a set in a namespace where its predecessor has one.

**Fixed from feature level 4** by [a number from the catalog, with a fallback that needs no clock](../decisions/process-order.md).
