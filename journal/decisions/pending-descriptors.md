# Descriptors of running imports

**Problem.** Recovery, repair, draining, readiness and `status` all start from a group's descriptor. The group of an import or a restore had none until the catalog committed it, which with
`import --follow` can take days: [it was not repaired](../bugs/import-replicas-are-not-repaired.md). But a descriptor under a name also proves a commit: nodes route by it, and a rebuilt catalog activates its group.

| Option | Verdict |
|---|---|
| The catalog's primary restarts wiped members itself | Not built. It is a second repair mechanism, and it neither replaces nor drains a node. |
| A descriptor under the final name, with a flag | Not built. Every look-up by name needs an exception, and a catalog of 0.4.0 would activate a partial import. |
| A descriptor under `_pending/NAME`, which the commit renames | Chosen |

**The rename.** The members can start an epoch while the catalog commits. If the epoch decided first, the name would be lost. If the name did, the epoch would go back, and removed members would start
replicas again. So `EntryRules.combineEntries` merges the two independently: the later epoch, under the committed name. A node of 0.4.0 lacks that rule, so the descriptor is published only once all nodes have feature level 5.

**Placement.** A replica stores its configuration only from its activation on, so the descriptor carries the required labels. The balancer moves no replica of the group, because it was placed by its final size.

**Status.** The groups have their own field, so that programs which iterate over the namespaces see no name that they cannot address. The status page does not show them.

**After the loss of the catalog,** a pending descriptor counts as none: the group is deleted once its members show that it has never served.
If the operator has removed some of them instead, it is set aside. The first version left it, which would have kept its last member unready, and `status` would have advised deleting a name that another group may have taken.
