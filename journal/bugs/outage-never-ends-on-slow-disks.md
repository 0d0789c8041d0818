# A client's outage never ended on slow disks

**Symptom.** `SlowSyncTest` failed with syncs of 4.5 s and a killed primary: 90 s later, a put still timed out after 30 s. The defect was never released.

**Cause.** After two refusals, the Java client sends a member only the oldest call of each queue, until one succeeds. The backlog had grown to a whole timeout, so the oldest call
was always a second from its deadline, and a commit took longer. Each result arrived for a call that had ended, and such a result did not count as a success.

**Fix.** Any result clears the member's refusals, also one that no call waits for.
