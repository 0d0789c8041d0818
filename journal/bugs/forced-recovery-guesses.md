# A forced recovery used an obsolete member, or applied a failed write

**Found by** independent testers (models); release 0.4.0 listed both as limits. After the loss of the catalog, the command continued from a former member although the namespace was intact on nodes that no survivor knew.
With `--yes` it applied a deposed primary's write whose client had been told that it failed, and it preferred the most committed log to a longer one that it could not compare.

**Cause.** Where the survivors could not tell two histories apart, the command chose one.

**Fix.** It refuses, and names the option with which the operator decides. [The decision](../decisions/forced-recovery.md#refusing-by-default) has the rules and what they leave open.

**Tests.** `CatalogRecoveryTest.obsoleteGroupIsNotReplacedWhileUnknownNodesHaveItsSuccessor`, `RecoveryPreviewTest.writesOfADeposedPrimaryAreNotAppliedWithoutADecision` and
`SurvivingLogsTest.reportsALongerLogThatCannotBeCompared`. `RecoveryPreviewTest.writeThatOnlyABackupHasStoredIsNotApplied` passes since [an absent primary no longer counts](forced-recovery-applies-unstored-write.md).

**Cost.** `force-recover --yes` and `Admin.forceRecovery` can be refused where they succeeded, above all if the survivor is a restarted primary, or if it has restarted and the catalog is lost too.

**Second reader** (a model). The argument for the failed write holds: that backup's disk equals the one after an ordinary loss of the primary. It shows a cost, and no impossibility, since a refusal would be safe.
The rule for obsolete members was weaker than its tests suggested: [an unseen restart](stale-survivor-after-unseen-restart.md) passed it. The tests that now pass a decision keep their assertions, but the scenario for
tokens after a forced recovery passes both options, so it no longer shows that the default succeeds.
