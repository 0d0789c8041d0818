# The records of deleted namespaces and removed nodes are never collected

**Found by** the authors. Each deletion leaves a catalog record and a gossip tombstone, and each removed node two gossip entries.

**A stated limit.** Each record prevents a wrong answer, and no age makes it unnecessary:

| Record | Without it |
|---|---|
| A group's tombstone | A node that returns with an old disk spreads the descriptor again, and its members serve the deleted group. |
| A name's final revision | A new namespace of that name repeats fencing tokens, or needs the wall clock, which a deletion does not assume. |
| A name's past requests | A delayed creation or deletion runs a second time. |
| A node's removal | Old gossip brings the node back, and it counts toward majorities again. |

An acknowledgement by all nodes does not suffice, because a removed node or a restored disk can return later. A safe collection needs
new protocol state: one bound below which every unknown group id counts as deleted, one revision floor for all names, and a rule that
refuses gossip from before a collection. Nodes of both releases would spread the old entries again. That is a new feature, and was not attempted.

**Tests.** `ControlLimitsTest.deletedNamespaceLeavesASmallRecord` bounds the size, and `removedNodeStaysRecordedAsRemoved` shows the record.
