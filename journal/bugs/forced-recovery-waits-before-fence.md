# A lock could be renewed while a forced recovery waited for its expiry

**Found by** the authors (models), from a lead. In the simulator one node had feature level 1, and a paused primary returned for 5 s during the
recovery's wait. It renewed a lease of 60 s, and the successor granted the lock 35 s before that lease ended.

**Cause.** The recovery waited first, and then fenced the old group. A renewal changes no log, so the final comparison of the survivor missed it.
A return that causes a view change was detected.

**Fix.** The wait follows the fence, and the comparison follows the wait. Members of 0.2.0 or earlier [ignore the fence](replaced-majority-serves.md),
and a member that still runs honours it only once gossip has reached it.

**Test.** `LockReplacementTest.forcedRecoveryAtFeatureLevelOneRespectsARenewalByABrieflyReturningMember`.

**Cost.** A group whose members return during that wait refuses clients until it ends.
