# An acquisition overtakes an open release on its own connection

**Found by** the author of the release tickets, who [left it as an assumption](../decisions/etcd-client-assumptions.md).

**Symptom.** A client stops waiting for a release without cancelling it, and acquires the lock again on the same connection. The release then deletes that acquisition.

**Cause.** An acquisition waits only for tickets that exist. A deletion that first tries without a ticket, or whose ticket has expired, gets one later. A first test with Unlock passed without the fix, because Unlock requests its ticket at once.

**Fix.** `OpenReleases` records the open releases of each connection. A Lock, a Campaign, and a Put or transaction with a leased put wait for those of their key, of their lease and of any range. A transaction that also deletes does not wait, or contended ones would form a chain. Calls that arrive while an event loop first looks their namespace up are not ordered either.

**Tests.** `EtcdAssumptionsTest.openReleaseKeepsALaterAcquisitionOnItsOwnConnection`.

**Cost.** A map entry for each key of an open deletion. A leased put waits for each earlier range deletion of its connection, also of other keys.
