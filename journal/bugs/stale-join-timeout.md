# A forced recovery was refused because of views that had failed long before

**Symptom.** Two of 30,000 simulator seeds wiped both backups of the catalog. For over 10 s, `force-recover _catalog` then answered that the catalog "is serving", although it answered no read.

**Cause.** A primary waits 3 s for a backup to join its view, and up to 12 s after views that failed, so that a slow log transfer can finish. That count was reset only by the next view change.
A backup that restarts must join again, so a view that had served for any time still used the timeout of its troubled start. The primary stepped down late, and the recovery refuses a group with a primary.
My first guess was that the idle group slept through the loss. It did not: recovery polls keep it awake.

**Options.** A retryable failure for this refusal would also have changed the dry run, which has no read before it. A short timeout for every recovering backup would add view changes to ordinary restarts.

**Fix.** The count is 0 once the view has committed. `ForcedRecoveryTest.earlierFailedViewsDoNotDelayTheRecoveryOfAGroupWhoseBackupsAreWiped` fails without that.

## Another seed of that run

Seed 42010141 at 67d436c3 reported a sleeping group that needed a tick, 1 ms after its namespace had been replaced. By reading, the control loop had published the suspension, and its task that wakes the group was still on its way.
That is a race in the simulator's check, and not a missing wake-up. The check is unchanged, because an exemption would hide a real one.
