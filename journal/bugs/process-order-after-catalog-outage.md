# Processes that started during a catalog outage were ordered wrongly, or not at all

**Found by.** An independent tester and a review (models). **Partly open.**

## A process without a number blocked its successor

**Symptom.** A worker started while the catalog was down. Any later successor that first joined another namespace got `INSTANCE_IN_USE` until that worker left, also days after the outage.

**Cause.** Only the namespace of the successor's first join had evidence of the order.

**Fix.** From feature level 5, a namespace reports joins without a number. The primary's node (`ProcessBounder`) then requests a number until the catalog answers, and logs it with `bound_processes`.
It is no number of the process, which would let a predecessor outrank its successor, but an upper bound: whoever has a higher one has started later. The command names the last such join, and is ignored if another has followed.
No client changes, so workers of 0.4.0 gain too.

| Not chosen | Why |
|---|---|
| The client fetches the bound | Four clients, and no help for those that run today |
| Wall clocks where no proof exists | A wrong clock would replace the successor. |
| Rank the process just above the highest number that its namespace knows | A predecessor from another namespace could then displace it. |

**Cost.** One write in the catalog and one in the namespace. During the outage each such node asks the catalog up to four times a second.

**Left.** A successor that has no number itself, or gets it before the bound, still waits. [No namespace can tell these cases apart.](../decisions/process-order.md#options)

**Tests.** `TakeoverAfterCatalogOutageTest`, and the tests of bounds in `IdentityOrderTest`.

## An earlier process replaced a later one

**Symptom.** Of three processes with one instance id, one had no number. The earliest joined last and displaced it. Likewise a replaced process without a number displaced its successor's successor.

**Cause.** Two numbers are compared if both exist, and the sessions of the first joins otherwise. Those are different instants, so three overlapping starts can form a cycle.

**Fix.** From feature level 5 a worker keeps the highest number and start generation of the processes that its present one follows, and refuses a join at or below them. Each set's order is thus total: no process returns once it, or a later one, has been replaced.

**Cost.** Up to three numbers for a worker whose processes lacked one.

**Left.** Different sets can still decide the three pairs of a cycle, and all three processes then exit. Comparing only what is proven removes the cycle, but leaves concurrent starts unordered, which [failed before](../decisions/process-order.md#what-failed).
Bounds across all sets of a namespace only move the cycle: a third process can reverse a pair after its loser has exited. Both are arguments; neither was built.

**Tests.** `IdentityOrderTest`; its `oneOfThreeProcessesWithOverlappingStartsStaysInAllSets` is expected to fail.
