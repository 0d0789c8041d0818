# A forced recovery during an upgrade from 0.1.0 did not wait for locks

**Found by** an independent tester (a model), as a second holder of an etcd lock at feature level 1. Earlier fixes left this case.

**Cause.** A group of level 1 accepts locks during its grant delay. Only a catalog's primary of level 3 delays the activation instead.

**Fix.** `Admin.forceRecovery`, and so the command, refuses while a node of level 1 is neither upgraded nor removed. A dead one counts, since
it can return during the retries. For other clients, a node refuses to forward the request to such a primary. The catalog itself can still be
recovered. [A later fix](outdated-client-skips-lock-wait.md) covers a client and a forwarding node of earlier releases.

**Rejected.** A wait in the client, as before a restore. The client knows neither the longest TTL nor whether the group served during the wait.

**Tests.** `BackupTest.forcedRecoveryIsRefusedWhileANodeWouldNotDelayLocks` and
`ForcedRecoveryTest.recoveryIsNotForwardedToACatalogPrimaryThatWouldNotWaitForLocks`.

**Cost.** The operator must upgrade or remove the nodes of 0.1.0 before a forced recovery.
