# A failed Lock call removes the key that a client's recipe has adopted

**Found by** the author of the release tickets, who stated it as an assumption. An independent tester (a model) measured it on real processes.

**Symptom.** A client's Lock call times out. It then runs the transaction of the Go client's mutex with the same lease, finds its key, and holds the lock.
The node removes the key afterwards, and a second client acquires the lock. Pausing the node of the Lock call shows it every time. 24 workers with deadlines of
10 ms to 2 s, which mixed both ways to lock while nodes failed, lost their key 7 times in 1,624 holds, and two held one lock at once. Without the mix, 4,677 holds had no violation.

**Cause.** The withdrawal begins after the cancellation, so no release ticket precedes it. Its only guard is the key's revision, and the recipe only reads an existing key.
0.3.0 rewrote the key in that case. The rewrite was deleted with the guard of releases, which was its other purpose.

**Fix.** `ClientRecipes` adds the rewrite again. It applies to a transaction that puts `NAME/LEASE` if it is absent and otherwise only reads, with up to 64 operations and 384 KiB, so that the
additions cannot exceed a limit. A repeated acquisition takes a revision, as in 0.3.0. The mixed load then had no violation in two runs with 4,884 holds.

**Alternatives.**

| Option | Why not |
|---|---|
| Never withdraw a key that leads | Each abandoned call could block its lock for a lease's lifetime. It is also not enough: Go's `Campaign` does not read its key again after it has waited, so the withdrawal of a waiting key gives two leaders. |
| A ticket from the Lock's first write, which any later call on the key ends | Tickets do not survive a view change, so each failover would leave abandoned keys in the queue. |
| Record adoptions in the session, without a revision | It covers every form of transaction, but brings back the replicated records that tickets replaced, and does nothing during the upgrade from 0.3.0. |
| Rewrite in every transaction with an unexecuted put of the key | A loop that compares the revision would invalidate its own read. |

**What remains.** A plain read of the key is still no evidence. A node cannot tell the failed caller's read of the queue from another waiter's, and if each read stopped the withdrawal, no key would leave a queue that has waiters.

**Tests.** `EtcdQueueTest.failedLockKeepsAKeyThatAClientRecipeHasAdopted` and `largestRewrittenAcquisitionStaysWithinTheLimits`.

**Later: transactions of any form.** The bounds of 64 operations, no nesting and a reading branch were limits of the rewrite, not of what a node can know. `KeyAdoption` now walks any other transaction with its result. For each
`NAME/LEASE` whose existence was tested and whose put was skipped, it reads the key at the transaction's revision and rewrites it before the response. If the withdrawal came first, the call fails with `DATA_LOSS`.
A rewrite before the transaction is not enough, because a delayed Lock can create the key between the two. The first test above has the nested, oversized and writing forms.

**Later: reads.** [Adoption in the key's record](../decisions/etcd-key-adoption.md) replaced both rewrites from feature level 5; see [the bug of the plain read](etcd-withdrawal-after-read.md).
