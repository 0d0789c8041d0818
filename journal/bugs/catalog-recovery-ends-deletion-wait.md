# A forced recovery of the catalog ended the wait of a deletion

**Found by** an independent tester (a model). A namespace with a lock of 280 s lost its state and was deleted. The catalog was lost during the
wait and recovered. The name could be created at once, and the lock had a second holder after 55 s.

**Cause.** A group that cannot log a seal is deleted at the start of the wait, and only the catalog's record had the remaining time.

**Fix.** Before it deletes a group, the deletion stores its wait in gossip on all reachable nodes, and clears it at the end. A rebuilt catalog
makes an unfinished wait the grant delay of the name's next group, until it has measured that wait itself.

**Tests.** `CatalogRecoveryTest.waitOfALostNamespacesDeletionOutlastsTheCatalog` and `elapsedWaitOfADeletionDelaysNoSuccessor`.

**Cost.** The rebuilt catalog waits for the whole time again. A catalog whose primary runs an earlier release ignores the wait.
