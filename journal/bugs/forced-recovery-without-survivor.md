# A forced recovery without a survivor reverted limits and labels

**Found by** an independent tester (a model). The [first fix](forced-recovery-drops-settings.md) only printed a notice.

**Symptom.** All members of a namespace had lost their disks. `force-recover --yes` and `Admin.forceRecovery` succeeded, with the quota, limits and placement labels of the namespace's creation.

**Cause.** Settings are in the namespace's own log, so that they can change while the catalog is down. They are lost with its keys.

**Fix.** The recovery is refused until its operator passes `--allow-stale-survivor`, and the refusal says what reverts. A copy of the settings in the catalog would be out of date after each change during its outage, so it could not replace that decision.

**Test.** `QuotaChangeTest.forcedRecoveryWithoutASurvivorRevertsTheQuotaOnlyAfterADecision`.

**Cost.** A script that recovers an empty namespace before a restore needs the option.
