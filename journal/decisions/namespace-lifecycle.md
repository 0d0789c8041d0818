# Creating, deleting and replacing a namespace's group

## Problem

Each of these workflows spans the catalog and one or two other groups, and any node can fail between two steps. Calls
between nodes are not deduplicated.

## Where workflows run

They could run on the node that received the request. That needs a timeout to tell a slow coordinator from a dead one,
makes concurrent creations compete for the group id counter, and lets each node place groups without seeing the others'
choices. Instead the catalog's primary runs all of them, one per name at a time, and writes only through its own replica.
A view change is then the only event that can orphan a workflow, and the next primary scans the records once. An idle
catalog has no timer. Safety does not rest on this: every step is a compare-and-set on the name's record or an idempotent
command.

Using the record's revision as the group id would avoid the counter, but sequential creations would get ids with a
fixed stride. The primary reserves blocks of 64 instead.

Measured on 12 node processes on a 32-core machine with a load average of 24 from other work, one run:

| Operation | Time |
|---|---|
| 300 concurrent creations, 60 of them with 5 members, new JVMs | 2.1 s |
| 300 more | 1.3 s |
| `status` of 301 namespaces | 363 ms the first time, then 66 ms |

No creation was aborted. Every node got 85 or 86 replicas and 25 or 26 primaries.

## What forced recovery copies

The first version exported the surviving replica's executed state. A test that rebooted the survivor lost the last
acknowledged write, although that write was on the survivor's disk: the commit number reaches the disk only with the next
entry. Executing the rest of the log in place is unsafe, because the recovery may be aborted and the old group may
return. So the survivor builds a private copy of its state, executes its uncommitted entries there, and exports the copy.
This holds a second copy of the namespace in memory, and briefly its serialized form. For the same reason the survivor
is chosen by its log position, as in a view change, and not by its revision.

## Revisions and grants of a successor

| Predecessor | First revision | First grant |
|---|---|---|
| Deleted | Sealed revision + 1 | At once; the deletion has waited out the grants |
| Restore after a deletion in this catalog | The wall clock in microseconds, and above the sealed and backed-up revisions | At once |
| Restore without a seal | The wall clock, and above the backed-up revision | After 60 s, the longest TTL of a candidate |
| Forced recovery | The wall clock, and at least 1,000,000 above the survivor's revision | After 60 s, unless the survivor is sealed |

[locks-across-replacement.md](locks-across-replacement.md) later changed the first two rows.

The margin covers a catalog primary whose clock is behind the one that set the old group's first revision. The lost
revisions would otherwise be used again.
