# Scans of closed connections block every list

**Found by** an independent tester (a model), on real processes.

**Symptom.** 200 clients sent 64 sorted ranges each and exited. No list succeeded for 10 minutes.

**Cause.** `Scans` was one queue, which checked neither the connection nor the timeout.

**Fix.** A scan ends before its next step if its request is closed or overdue, and connections take turns.

**Tests.** `ScanSchedulingTest`.

**Cost.** None.
