# A recovered catalog restored a backup without waiting for its locks

**Found by** the authors (models), from a lead that suspected lower fencing tokens. A group was lost without a survivor and replaced after the
minimum wait. The catalog was then force-recovered, the successor deleted, and a backup of the lost group restored. In the simulator it granted
at once, although the backup knew a lock with a TTL of 4 minutes. Tokens were not affected: their start comes from the wall clock.
An independent tester (a model) found a second case on real processes: the catalog was recovered during a restore's wait for locks, and after a
deletion and another restore, a lock with a TTL of 290 s had a second holder after 158 s.

**Cause.** Only the lost catalog had the [revision limit](restore-forgets-unsealed-source.md) of groups that ended without a seal.

**Fix.** A rebuilt catalog assumes such an end for every group that it has not created, and records that limit when it deletes a group.

**Tests.** `UnsealedSourceTest.recoveredCatalogWaitsForTheLocksOfAGroupThatItsPredecessorReplaced` and
`recoveredCatalogRestoresItsOwnGroupAtOnceWithHigherTokens`; for the second case, `LockReplacementTest.secondRestoreDelaysLocksAfterAForcedRecoveryOfTheCatalog`.

**Cost.** After the restore of a group that is older than the catalog, locks wait 5 minutes even if its deletion has waited for them.
If the backup knows a TTL above 60 s, grants wait too.
