# A release that is delayed after its PING gives an etcd lock a second holder

**Found by** an independent tester (a model), on real processes.

**Symptom.** A node was cut off between the PING and the deletion of an Unlock or Resign of the Go client's `concurrency` package.
The call timed out, and the client acquired the lock again with the same session through another node. When the partition healed,
the deletion applied, and a waiter got the lock too.

**Cause.** The deletion required only that the key was unchanged, and the recipe's transaction merely reads an existing key. After one
conflict a release ignored all writes, so a repeated Lock could go unnoticed too. python-etcd3's key had no guard at all.

**Fix.** `ReacquisitionCall` adds a rewrite of the key to that transaction. That put and the one of a repeated Lock or Campaign have
`reacquires_lock`, and from feature level 3 the session records their revision. After a conflict `ReleaseCall` repeats its read and its PING,
and compares with `acquisitions_only`, so other writes cannot hold it up and an acquisition always does. Keys below `/locks/` take the same path.

**Failed attempts and alternatives.** An expiry time in the deletion would not cover a cancellation or a broken connection, which can come at any
time. Repeating the plain comparison is safe, but [starves](leased-key-deletion-starves.md) under frequent writes. Below level 3 a release does just that.
The first rewrite used `keep_session`, so a full node took the whole transaction for a persistent write and refused new locks
(`EtcdBudgetTest.fullNodeStillGrantsALockOfTheGoRecipe`).

**Tests.** `EtcdFaultTest.pendingReleaseKeepsALaterAcquisition` and `pythonLockOutlastsThePendingReleaseOfAnEarlierAcquisition`, which fail
without the fix, and `ReacquisitionTest`.

**Cost.** A repeated acquisition with the Go recipes takes a revision and causes a put event. A release of python-etcd3 takes a read and a PING.
A release fails after 7 s of conflicts. An acquisition through a node of an earlier release is not protected.
