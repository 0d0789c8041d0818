# Tokens repeated after the wall clock was set back

**Found by** reading; release 0.4.0 listed it as an assumption. If the clock was behind the earlier group's revisions, a restore started one revision above its backup, and a forced recovery a million above its survivor.
The lost revisions, and with them fencing tokens, were used again.

**Cause.** Only the clock bounded the revisions that nothing had recorded.

**Fix.** A clock behind the backup, the survivor or the catalog's record is provably wrong. The group then starts 10^11 revisions above the highest of them, which covers 11 days of 100,000 lost revisions a second.

| Option | Verdict |
|---|---|
| Always add the margin | Revisions run ahead of a correct clock, so a second restore of one backup into another cluster repeats the first. That is a regression without any clock fault. |
| Add the clock to the backup's revision | Each generation adds 1.8 * 10^15, and the fifth passes what a JSON number holds. |
| **Add it only if the clock is behind a known revision** | Chosen. Nothing changes while the clock is right. |

**Open, with proof.** Restore one backup into cluster A, lose A, and restore it into a new cluster B whose clock shows the same time. B has the same inputs as A had, so no deterministic rule starts it above A,
and a random one fails at least half of the time, by symmetry. The same holds wherever neither backup, survivor nor catalog knows of the latest replacement.

**Tests.** `WallClockTest`, whose last case is expected to fail.

**Cost.** After such a start, revisions lead the clock by a further 28 hours.

**Second reader** (a model). The proof holds. With the nodes' clocks a day behind, a real forced recovery and a later restore each started 10^11 higher. By reading, one further case remains: a clock that is set back
to just above the backup's or survivor's revision gets only the margin of a million. Tokens then repeat if more revisions were lost. That window is one second per million lost revisions.

**Third reader** (a model). The proof holds. The expected failure also shows a case without any step between the restores: while the clock is behind the backup's revision, the start does not depend on it, so two restores are equal.
Three changes were reasoned, and none built. A start that grows with the clock on both sides of the backup's revision must lead a correct clock, so a later recovery that knows only the clock would repeat tokens without any fault.
A term that grows only while the clock is behind fails as soon as the clock has passed that revision. Refusing a restore while the clock is behind would make a backup from a cluster whose clock was years ahead unusable.
