# A plain put with keep_session is refused during an acquisition delay

**Found by** an independent tester (a model), as a lead that a unit test confirmed. An [unreleased fix](etcd-acquisition-with-kept-or-changed-lease.md) caused it.

**Symptom.** During a contended etcd release, a native put with `keep_session` failed with `FAILED_PRECONDITION`, while the same put with the session's id succeeded.

**Cause.** `AcquisitionDelays` compared the key's session with the put's field, which is 0, and so saw a change of the session.

**Fix.** It compares with the resolved session. This has no cost.

**Test.** `ReacquisitionTest.delayAdmitsAPlainPutThatKeepsTheSession`, which fails without the fix.
