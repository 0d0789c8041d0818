# A session retained each membership that had left

**Found by** an independent tester (a model), in 0.4.0, in Go, Python and Node.

**Symptom.** 2,000 cycles with new set names grew the heaps by 2, 12 and 5 MB.

**Cause.** The next membership in a set took the revision of the leave from its predecessor, to ignore late reports of old grants.

**Fix.** The session keeps one such revision for all sets. Each grant of a later join has a greater token than any leave that was confirmed before it.
Python also walks the memberships that have not left in a loop; a thousand timed-out joins would have overflowed its recursion.

**Cost.** None.

**Tests.** `TestSessionDropsAMembershipThatHasLeft`, `test_memory.py`, `grants.test.mjs`.
