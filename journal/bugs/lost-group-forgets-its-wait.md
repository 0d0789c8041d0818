# A replacement without a survivor dropped the lost group's wait for locks

**Found by** an independent tester (a model), by reading. The simulator confirmed it: a restored group had to wait 400 s and lost all members, and its successor accepted a lock before that.

**Cause.** A forced recovery or deletion took the delay only from a survivor, although the catalog records the activation.

**Fix.** If no survivor has executed the activation, its recorded delay counts, [up to 24 hours](lock-above-one-day.md).

**Tests**, which failed before. In `LockReplacementTest`: `forcedRecoveryWithoutASurvivorKeepsTheDelayOfTheLostActivation` and `deletionWithoutASurvivorWaitsForTheDelayOfTheLostActivation`.

**Cost.** The catalog does not know whether that delay has elapsed, so it is repeated in full.
