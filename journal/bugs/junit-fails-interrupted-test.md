# The JUnit extension failed a test that ended interrupted

**Found by** an independent tester (a model).

**Symptom.** A passing test that left its thread's interrupt flag set failed with `OutcomeUnknownException`.

**Cause.** `afterEach` makes blocking calls on that thread.

**Fix.** It clears the flag, and restores it afterwards. There is no cost.

**Test.** `ViewstampClusterTest.testMayEndWithItsInterruptFlagSet`.
