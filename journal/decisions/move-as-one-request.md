# A move is one request

**Problem.** `namespace move` cleared the chosen nodes, moved the group and stored the new ones, and a catch block repaired the setting after a failure. Testers found four bugs in that:
[an interrupt](../bugs/interrupted-move-drops-chosen-nodes.md), [the catalog](../bugs/balancer-undoes-catalog-move.md), [a superseded move](../bugs/superseded-move-undoes-later-move.md) and
[the exit code](../bugs/move-exits-with-3-and-applies.md).

| Option | Verdict |
|---|---|
| A workflow in the catalog | Not built. The setting is in the group's own log, and a move must work while the catalog is down. |
| The command stores the nodes first, and then moves | Not built. A refused move would change the setting, and clients cannot write to the catalog. |
| Every move request stores its nodes | Not built. `Admin.moveNamespace` and the command of 0.4.0 would start to pin namespaces. |
| The request has a flag, and the node validates, stores the nodes and sets the target | Chosen |

The entry is conditional on the settings version in the request's binding. If that version has changed, `NamespaceMove` decides as follows:

| State | Action |
|---|---|
| The group's target has the binding's version or a later one | Writes nothing, and waits. A superseded request fails, also if it is retried on another node. |
| The group already has these chosen nodes | Sets the target |
| Otherwise | Returns a new binding, so only a client that still waits continues |

If the node fails between the entry and the target, the constraint planner moves the replicas to the chosen nodes, though it does not change their number.
Below feature level 5 the group moves without chosen nodes, and the response says so. A request without nodes only clears the setting, which is how the catalog's is cleared.
