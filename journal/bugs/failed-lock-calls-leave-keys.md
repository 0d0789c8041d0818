# Failed etcd Lock calls leave keys that block the lock

**Found by** an independent tester (a model), on real processes.

**Symptom.** Twenty waiters repeated Lock with short deadlines and gave up. Two to five keys remained, and nobody could
take the lock.

**Cause.** A repeated call may delete its key only if that is not the first, because an earlier call may hold the lock.
The proof was the existence of one predecessor, which had often just withdrawn too.

**Fix.** The transaction compares the create revisions of the whole queue. A withdrawal that fails during an outage is
repeated under the same condition.

**Failed attempt.** A second tester showed that this alone let a cancelled Lock, which a paused node ran late, rewrite and
withdraw the key of its own repetition. A call now rewrites only a version that existed while its client still waited.

**Tests.** `EtcdFaultTest.repeatedLockCallsThatEndTogetherLeaveNoKeys` and `lockThatArrivesAfterItsCancellationLeavesItsRepetitionWaiting`.

**Cost.** A withdrawal scans the queue until it finds an older key. A repeated call takes two log entries and a
round trip to its client.
