# Removed nodes that returned after a deletion revived the name

**Found by** an independent tester (a model). A recovered catalog did not know a namespace whose members were removed. The name was created and deleted, and those nodes returned. Their group served, with lower tokens.

**Cause.** A deletion covered only the earlier groups that were known at its seal.

**Fix.** After the seal, a rebuilt catalog gossips that all groups of the name with a lower id are deleted. Each node of this release applies that to any descriptor that it has or receives.

**Rejected.** Inferring this from a later deleted group would destroy an earlier group that took a name over under 0.2.0, and has been in use since.

**Test.** `CatalogRecoveryTest.groupThatReturnsAfterTheDeletionOfItsNameIsDeleted`, which failed before.

**Cost.** After a recovery of the catalog, each deletion takes two more rounds of calls and leaves one more small record.
