# A recovered catalog gave a name a second group, and stranded workflows

**Found by** an independent tester (a model). A namespace whose members were all down or wiped was created again, and had two
leaders once they returned. After its deletion the first group's keys came back. An interrupted deletion never ended, the replicas
of an interrupted restore blocked drains, and a catalog of five came back with three members.

**Cause.** The new catalog knew only what its primary's gossip state held, and took every group in it as active.

**Fix.** `CatalogInventory` merges the gossip state of every node that is not removed, and writes a record for each group. Until
then a name without a record is neither free nor absent, and `status` names the awaited nodes. The inventory resumes the deletion
of sealed groups, activates committed ones, and deletes a group without a descriptor only if its members show that it was never
activated. If removed nodes return with an earlier group of a name, that group refuses clients, `status` reports it, and a
deletion of the name includes it. The new catalog keeps the old one's size if enough nodes are alive.

**Rejected.** Sealing the earlier group automatically would irreversibly end a group that holds acknowledged writes.

**Tests.** `CatalogRecoveryTest`.

**Cost.** After a forced recovery of the catalog, new names and `backup --all` need every absent node to return or be removed.
