# A primary confirmed its shared reads with a sick backup

**Found by** `SickNodeTest.spreadClientsLeaveASickBackupUnlessTheyReachNoOtherMember`, in 1 of 30 to 80 seeds. It was recorded as a client that stays with the sick backup. That was wrong: all clients had left, and all those of the *primary* were slow for exactly one second.

**Cause.** While its link to the chosen backup takes over 3 ms, a primary chooses again each second, and takes the backup that responds first. The sick backup's delay varied between 0 and 100 ms, so it sometimes won.

**Fix.** `SharedReads` does not ask a sick backup while a healthy quorum exists.

**Cost.** A backup that is sick for its disk confirms no shared read either, although its link may be the faster one.

**Test.** `SickNodeTest.readsOfThePrimaryDoNotRelyOnASickBackupThatRespondsFirst` fails in 6 of 6 seeds without the fix.
