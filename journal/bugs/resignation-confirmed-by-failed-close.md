# A resignation is reported as confirmed after a failed close of its session

**Found by.** An independent tester (a model) saw it once, in [the record of all clients](../experiments/all-clients-under-faults.md).

**Symptom.** A Go leader closed its session while its calls timed out, and called `Resign` 0.4 s later. After 10 s the close failed with an unknown outcome, and `Resign` returned nil at the same moment.
`getLeader` returned that grant for another 100 s, until the session expired after a restart of all nodes.

**Effect.** `Resign` promises to wait until the cluster has confirmed it. The client had stopped leading, so there were no two holders. But the successor waits for the session's expiry, and the token stays current until then.

**Cause.** The failed close ends the session in the client, which released the waiters of its grants as a confirmation would. Go, Node and Python shared that design, also for a leave, a refused release and a failed stream of grants. Java already passed the failure on.

**Fix.** A session remembers that it has ended without the cluster's word, and a resignation or leave then reports an unknown outcome. So does a repeated one whose first call was confirmed, which is imprecise but never wrong.
The conformance case `unconfirmed-close` covers the failed close in all four clients. Those three fail it without the fix.
