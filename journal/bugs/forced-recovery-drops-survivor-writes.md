# Forced recovery dropped writes that a survivor had executed

**Found by** an independent tester (a model). A restarted primary with 12 acknowledged writes lost to a backup that had fetched 6
of them.

**Cause.** The primary's stored commit number lagged, so its log counted only if its view proved that it contained the backup's
committed entries. Its own restart had raised the backup's view, which voided that proof.

**Fix.** Where positions prove nothing, `SurvivingLogs` compares digests of the entries that only the other replica has executed.
If a checkpoint has replaced some of them, the remaining suffix is compared, which is evidence but no proof.

**Limit.** The most committed log still wins if it holds none of these entries, or if either node runs an earlier release.

**Tests.** `ForcedRecoveryTest.restartedPrimaryWinsOverABackupThatHasFetchedAPartOfItsWrites`.

**Cost.** A new call between nodes.

**A second cause,** found by reading: the recovery ignored a survivor that only the catalog's primary could not reach. It now waits
while any other node reaches an absent member (`recoveryWaitsForASurvivorThatOnlyTheCatalogPrimaryCannotReach`).
