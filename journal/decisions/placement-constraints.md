# Placement constraints

**Problem.** After `namespace create --nodes n1,n2,n3` and two more nodes, the balancer moved the namespace elsewhere, also to another zone. An operator could
keep data neither on certain machines nor its primary near its clients, except by pausing the whole balancer.

## Where the constraints are stored

| Option | Why not, or why |
|---|---|
| A gossip entry, like an explicit target | Release 0.3.0 rejects new kinds of entries. A gossiped intent can also be lost with a minority of disks, and a backup would not contain it. |
| The catalog | Repair must not need the catalog. |
| **The group's own log** | Every planner runs beside the group's primary, which has that state. Backups, restores and forced recoveries carry it with the other settings. |

The creation needs the constraints before the group exists, so its request carries them, and the activation logs them. Labels are a field of a node's
gossip entry. It has the highest field number, because 0.3.0 encodes unknown fields last, and both releases must compute the same hash.

## One rule instead of one per planner

`MemberSelector.rankCandidates` serves creation, resizing, repair, relief and balancing, so the labels are one filter there. Chosen nodes and the primary's zone
are preferences in the same place, below health: a repair must not wait for a sick node because an operator once named it.

`ConstraintPlanner` moves a healthy group toward its constraints. It compares lists of members by the number of labelled members, the number of chosen members, and whether one
can lead in the zone. It makes only swaps that raise this triple, and `ClusterView.permitsSwap` forbids optional swaps that lower it. So the planners cannot undo each other.
Two cycles were found on paper:

- The relief of a full primary begins with a transfer, which the zone would reverse before the replica has left. So no transfer for the zone goes to a full node.
- A primary that must leave the group transfers first too. Its successor therefore tries all swaps before it considers the zone.

## Choices

- **Labels are hard, also for a restore.** They may express where data is allowed to be, and a restore that ignored them would copy it elsewhere without a trace. The refusal names the labels, and a restart with `--label` satisfies it.
- **Chosen nodes are soft.** A hard pin would leave a group with two members for as long as a machine is dead.
- **`namespace move` records its nodes after the move.** Recording them first is one step less, but the planner would begin to follow a move that the cluster then refuses. `Admin.moveNamespace`
  records nothing, as in 0.3.0, and is refused while it contradicts the chosen nodes.
- Steps for constraints use half of the slots for required moves, and wait during an overload.

**Cost.** A primary checks each of its constrained groups once a second, with a few lookups per member. Groups without constraints cost nothing. This was not measured.
