# Failed etcd Lock calls leave keys that block the lock

**Found by** an independent tester (a model), on real processes.

**Symptom.** Twenty waiters repeated Lock with short deadlines and gave up. Two to five keys remained, and nobody could
take the lock.

**Cause.** A repeated call may delete its key only if that is not the first, because an earlier call may hold the lock.
The proof was the existence of one predecessor, which had often just withdrawn too.

**Fix.** The transaction compares the create revisions of the whole queue. A withdrawal that fails during an outage is
repeated under the same condition.

**Tests.** `EtcdFaultTest.repeatedLockCallsThatEndTogetherLeaveNoKeys`.

**Cost.** A withdrawal scans the queue until it finds an older key.
